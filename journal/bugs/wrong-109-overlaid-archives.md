# WRONG-109: `export` gave a model that remained from another archive

**Found by** the tester of the operator's tools. Each night's archive was copied onto one directory without deleting, and night 2 had 30 rounds against 40.
`export` wrote night 1's final model with exit code 0, although `archive.json` named night 2's round 30. Only `verify` failed.

**Cause.** The reader refused an archive that ends before its index, but took any later record for the head, and replayed it from a later snapshot.

**Fix.** A round after the index must descend from the index's round, as the head and when it is named by number.

**Rejected.** Refusing every round after the index would refuse an earlier copy of the same run that was laid over a later one, and a restored replica that went on.

**Cost.** Two reads of each record after the index. An archive as `archive` writes it has none.

**Test.** `test_rounds_that_remain_from_another_archive_are_not_exported` in `tests/inspection/test_archive.py`.
