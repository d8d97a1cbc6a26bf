# WRONG-1125: an inner table of another length is taken for a change of classes

**Found by** a test of the operator's commands. A position table had 16 rows in the checkpoint and 8 in the script. It was random in round 0, one line said so, and the command exited with 0.

**Cause.** Any tensor could change its first dimension, since nothing said which ones have a row per class.

| Option | Verdict |
|---|---|
| Accept only the last layer | It refuses a detector's second head, and accepts a table that is registered last. |
| An option that names the layers | Loading the file in the script already states the intent, with no new option. |
| **Accept the changes of rows that an output layer shows** | Chosen. |

**Fix.** A layer whose weight and bias are both resized is an output layer, because the second dimension of a layer that read it would have changed too. A table has no bias. Another tensor is accepted if its rows change from and to the same counts,
as those of a class embedding do. A last layer without a bias counts only if it grows, which keeps a grown vocabulary working and discards no value. Anything else is refused, and the error names the tensor.

**Cost.** A head without a bias that loses classes, or that is not the last layer, must now be loaded in the script. A table that is registered last and grows is still accepted, with all of the file's rows.

**Tests.** `test_inner_table_of_another_length_is_refused` and `test_several_layers_may_have_rows_for_new_classes` in tests/cli/test_warm_start.py.
