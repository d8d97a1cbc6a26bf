# WRONG-140: `archive` copied an edit that the run had ignored

**Found by** the tester of the operator's tools, as a lead, and reproduced by the fixer of the launcher. After `rounds = 90` was edited to 7 during a run, the archive's
cluster file said 7. It misstated the run and passed the value to templates, and servers refuse to start with such a file.

**Cause.** [OTHER-23](other-23-invalid-archived-file.md) kept out only invalid files. A new client has no earlier version with which to compare a valid one.

**Fix.** `archive` compares the file with the manifest of round 0, writes the manifest's value for each fixed setting that differs, and says so. It writes `"auto"` where that gives the same value.
Edits of the workers, the quorum and the pacing are copied, because the run may still adopt them. Readers take the membership from the records, and
`init --template` [checks the workers](security-12-edited-template.md).

**Cost.** A file with such an edit loses its comments in the archive.

**Test.** `test_edit_of_fixed_settings_does_not_reach_the_archive`.

**A second fix.** The retester of the tools showed that an edit of a number to `"auto"` was still copied, since the manifest has only resolved values. Round 0's `config_hash` covers the unresolved ones, so `archive`
finds the one combination of `"auto"` and stored values, of 32, that gives this hash. Resolving `"auto"` again was rejected, because added workers change the result. Runs of revision 0028d99 had other settings and no `"auto"`, and keep the first comparison.
`test_edit_of_a_fixed_setting_to_auto_*` shows it.
