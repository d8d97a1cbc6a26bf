# HANG-94: a stored drift correction ended every restart

**Found by** the tester of the worker, as a regression from [ACCURACY-17](accuracy-17-late-restart.md). After one corrupt input value, a script that
exits on a NaN loss did so at every restart, and the run stalled.

**Cause.** The rule clipped the huge update but included it, so the worker stored a huge correction. Only a later included round replaced that file.

**Fix.** A worker sets the file that it loads aside until a round includes it, so the second restart takes the older file, and the third none. Divergence deletes both.

**Failed attempt.** Deleting the loaded file left an outdated round as the fallback for an interrupted write.

**Rejected, on paper.** A limit on the correction's norm would have to guess at what size a model diverges.

**Open.** In 2 of the retester's 4 runs, the script exited six or more times over several rounds. Presumably a restart survives one round and stores
another bad correction. `test_clipped_update_does_not_enlarge_the_correction` is expected to fail.

**Cost.** A worker that restarts three times without an included round relearns its correction.

**Test.** `test_correction_that_ends_each_restart_is_loaded_once`. The other tests of that file now load from a copy, with the same assertions.
