# WRONG-1052: what a script wrote between epochs was discarded

Two tests of ordinary scripts found it. A LightningModule that set its input standardization in `on_train_start` was exported with the placeholders, at 17 to 23%. `update_bn` between epochs left the buffers at 0 and 1.

The worker loaded each round's start over the module without looking at it, and kept the BatchNorm layers redirected during the pause.

Now the layers are plain ones between rounds, and a change is kept or refused by name. [The decision](../module-between-rounds.md) has the options and the cost.
`tests/pytorch/test_module_changes.py` shows it, also across a restart and in a replay.
