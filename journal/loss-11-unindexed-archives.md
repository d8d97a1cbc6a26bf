# LOSS-11: completeness of archives without an index

**Found by** the review in reader-integrity.md. A partial archive of 0.1.0 passed if its timings ran past its rounds,
and a complete one with lost timings failed.

**Cause.** Only a lower bound on the last timed round was checked.

**Fix.** That release appended the timings as its last step. An archive is incomplete if it has a file of the next round
or no timings, and complete if `timings.jsonl` is newer than `rounds/`. Otherwise its timings must end in one of its
last three rounds. The error prints the `archive.json` that declares it complete. A replica's directory is exempt.

**What no fix can decide.** The bytes alone are ambiguous. Rounds 0 to 20 with timings to 10 result both from an
interrupted extension and from a complete copy after lost timings. Rounds 0 to 10 with timings to 12 result both from a
complete copy of a live run and from a truncated one. So a copy of an unfinished 0.1.0 archive that has lost its
modification times can still be misjudged either way. `verify` then still reports that the run had not finished at that
round.

**Tests.** `test_*_without_an_index_*` in `tests/inspection/test_archive.py`.

**Open.** `test_second_copy_of_a_truncated_archive_*` in `tests/cli/test_first_release_inputs.py` is the expected failure. Its files and
times equal those of a complete archive in `test_archive.py`, so passing it would reject archives that 0.1.0 wrote correctly. The
modification times are right for a first copy that was interrupted; it takes a copy of that copy to hide the damage.
