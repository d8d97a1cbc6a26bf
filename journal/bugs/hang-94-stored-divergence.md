# HANG-94: a stored drift correction ended every restart

**Found by** the tester of the worker, as a regression from [ACCURACY-17](accuracy-17-late-restart.md). After one corrupt input value, a script that
exits on a NaN loss did so at every restart, and the run stalled.

**Cause.** The rule clipped the huge update but included it, so the worker stored a huge correction. Only a later included round replaced that file.

**Fix.** A worker sets the file that it loads aside until a round includes it, so the second restart takes the older file, and the third none. Divergence deletes both.

**Failed attempt.** Deleting the loaded file left an outdated round as the fallback for an interrupted write.

**Rejected, on paper.** A limit on the correction's norm would have to guess at what size a model diverges.

**Second fix.** In 2 of the retester's 4 runs, the script still exited six or more times, because the correction and the offset had absorbed the unclipped update.
The commit gives a scale that needs no guess: if the update is further from the aggregate than 30 times both the spread and the aggregate's norm, the worker drops its offset
and returns to the correction that it had stored. Four runs of the retester's script then had at most one exit, from the optimizer's own momentum.
With two workers, the huge update enlarges the spread too, and only the first fix applies.
The same holds under `mean`: the retester of the servers showed that an honest worker with a small, distinct shard passed the limit there, and got five times its weight.

**Cost.** A worker that restarts three times without an included round relearns its correction.

**Test.** `test_correction_that_ends_each_restart_is_loaded_once`. The other tests of that file now load from a copy, with the same assertions.
Its last three tests cover the second fix. The fault checker's `check_drift_gain` now also accepts a gain of zero for an update scaled by more than 30, and for no other.
