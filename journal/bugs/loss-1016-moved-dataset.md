# LOSS-1016: a repeated `run` moved the user's files out of `run.data_directory`

**Found by** a test of the operator's commands. A script without a seed was stopped before round 1. The repeated command moved the whole scratch disk, with the dataset, under `untrained-*`, which its message called the old initial model.

**Cause.** The restart of an untrained run took the whole directory for the servers'.

**Fix.** It moves only the entries whose names a run uses, and a new run refuses a directory that already has one of those names. Requiring an empty directory would have been simpler, but a disk that also holds the dataset is an ordinary choice.
The directory's existence used to mean that the servers had started; now its `launch.id` or one of those entries does. The initial model is replaced last, so an interrupted restart is repeated.

**Test.** `tests/cli/test_run_paths.py::test_data_directory_serves_one_run_and_keeps_other_files`, which also fails if a run creates an entry that the list lacks.
