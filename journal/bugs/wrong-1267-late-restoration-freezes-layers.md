# WRONG-1267: restoring the flags after the top of the epoch left layers frozen

A test that compared ordinary scripts with the previous release found it, before the change was released. Each figure is one worker on one machine, in two runs.

- A worker was killed in the first round of the epoch that unfreezes a layer under `if not weight.requires_grad`. The guard saw the initial true and assigned nothing, and the recorded false was then restored: 80.2% against 89.9%. A `train()` that assigned the initial mode was undone likewise.
- After such a kill the record kept its false, since the script's true did not differ from the initial flag. A second restart froze the layer for the rest of the run: 81.9% against 90.6%.

**Cause.** The attempt on [WRONG-1157](wrong-1157-restored-flags-skip-guarded-code.md) showed the script the initial flags. Whether a guard should see those or the recorded ones depends on the script, and no order serves both.

**Fix.** That attempt is undone. Its three regressions cost up to 10 points or the run, and WRONG-1157 cost 0.7. The second case alone had a small fix, but the first had none.

**Test.** `test_restarts_in_and_after_the_unfreezing_epoch_keep_the_layer_trainable` in tests/pytorch/test_loop_record.py.
