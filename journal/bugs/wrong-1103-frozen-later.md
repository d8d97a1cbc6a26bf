# WRONG-1103: a backbone that the loop froze kept moving

A test of ordinary scripts found it. A backbone was frozen from epoch 2, with an outer momentum of 0.9. Its committed weights changed by 15% more, away from its frozen BatchNorm buffers, and the model ended at 86.8%.

## The cause

Tensors are classed once, at `Worker()`. The outer step kept applying their velocity, and each local step their drift correction.

## Options

| Option | Verdict |
|---|---|
| Refuse a parameter that stays frozen for a round | Classifier retraining is an ordinary recipe. |
| The worker uploads the update that cancels the velocity | It needs no change of the format, but a replay does not have the velocity. |
| Contributions name the frozen tensors | It needs a vote, and a field in each header and commit. |
| **A block whose aggregate is all zeros gets a momentum of 0** | The aggregate already has that fact. |

## The fix

A parameter without `requires_grad` at its optimizer's step gets no correction and no rate sum. The latter drops its quantization residual, so its update is exactly zero. The aggregators' error feedback already kept such a block at zero.
The flag is read at each step, since a GAN's discriminator is frozen between its steps, and thus at every round's start.

New runs have the outer optimizer `gated_nesterov`, and stored runs keep `nesterov`. The frozen weights now keep their bits, and the case ends at 91.1%, against 90.6% in plain PyTorch (one run, measured on one machine).
A group with a rate of 0 stays in the same way. One worker that still trains a block, or a hostile one, keeps its momentum going, as before.

## Cost

Reading the flags of 161 parameters, as many as ResNet-50 has, adds 11 µs of host time to a step. The outer step of 17 million values takes 18 ms, against 15 to 20 ms before. Both are CPU times, measured on one loaded machine.

`tests/pytorch/test_frozen_later.py` and `test_gated_step_differs_only_in_the_blocks_whose_aggregate_is_zero` show it.
