# WRONG-220: `run` resumed the original of a run that had gone on in a numbered copy

**Found by** a tester's reading of [WRONG-110](wrong-110-dated-backup.md)'s fix, and reproduced by the fixer of the operator's tools. `runs/run-x` was copied to `runs/run-x-2` at round 2, and resumed there until round 4.
The command without `--output-directory` then committed other rounds 3 and 4 in the original.

**Cause.** A numbered copy was always taken for a backup.

**Fix.** If a numbered copy has later rounds than the directory to resume, the command refuses and names both.

**Not taken.** Resuming the copy would write into a backup after the operator has restored an earlier one on purpose.

**Cost.** After a trial resumption in a numbered copy, the original needs `--output-directory` until the copy is moved.

**Test.** `test_run_that_went_on_in_a_numbered_copy_is_not_resumed_in_the_original`.
