# WRONG-1122: a repeated `init --initial-model FILE -- COMMAND` ignored the command

**Found by** a test of the operator's commands. The script had new classes, `init` exited with 0 and kept the old rows, and at night every worker stopped.

**Cause.** With an existing round 0, the file was fitted to that model's tensors, and the command never started.

**Fix.** The command runs, and other tensors are refused. Only their names, kinds and shapes are compared, since an unseeded script gives new classes other values at each start. The cost is one start of the script.

**Test.** `tests/cli/test_repeated_init.py`.
