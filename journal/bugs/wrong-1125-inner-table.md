# WRONG-1125: an inner table of another length is taken for a change of classes

**Found by** a test of the operator's commands. A position table had 16 rows in the checkpoint and 8 in the script. It was random in round 0, one line said so, and the command exited with 0.

**Cause.** Any tensor may change its first dimension, since nothing says which ones have a row per class.

**Open, with no attempt yet.** Accepting only the last layer's change of rows would refuse a grown vocabulary and a detector's second head, and would rely on the order of the parameters. The missing fact is the user's to state.

**Test.** The expected failure `tests/cli/test_warm_start.py::test_inner_table_of_another_length_is_refused`.
