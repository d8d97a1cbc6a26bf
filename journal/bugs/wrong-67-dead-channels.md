# WRONG-67: BatchNorm after a ReLU exported a model at chance

**Found by** the tester of the worker. Three blocks of `Linear, ReLU, BatchNorm1d` on four IID shards, with inputs whose mean is one deviation, exported
10% with exit code 0, or diverged. Plain BatchNorm gave 82%. Revision f832a16 fails too, but in only 3 of the 7 settings compared.

**Cause.** A dead channel has a committed variance near zero. When it fired again, its offset was measured in that tiny deviation, and converted back with
the new one: one commit had a mean of -101 for a ReLU's output. Training limited the offset, but evaluation used the buffers in full.

**Fix.** A channel whose committed deviation is below 0.3 of its layer's mean trains as in plain BatchNorm for that round, with no offset and no extrapolation.
So does a whole layer if its means are positive, as after a ReLU, and over 15% of its channels are that small.
A layer that precedes all other modules with parameters is exempt, since its channels are features of the data.

Fourteen IID runs with means of 2 and 4 now end within 0.5 points of plain BatchNorm, and six runs with skewed labels 2 to 22 points above it. The rule was chosen on those runs.
Ten IID runs on new seeds ended at most 0.7 below.

**Failed attempts.**

- A restarted worker still calibrated such channels on the committed buffers, and 5 of the retester's 9 runs with a restart failed. Without that calibration, 18 of 18 hold.
- The rule for single channels alone held at a mean of 1, but 5 of those 14 runs failed. So did 7 with a fraction of 0.5, and 4 with a layer weight that falls gradually.
- Making every rectified layer plain as soon as one qualifies cost up to 20 points under skew.
- Without the exemption, a feature that only one worker measures was lost: 65% instead of 80%.
- Exempting channels whose own deviation is stable within a round held with a tolerance of 10% or 25%, but 5 of 18 runs failed again at 50%.
- Keeping a channel plain for good, or limiting the extrapolated deviation as well, made mid-run commits no better.

**Cost.** Such channels get no correction for skew. The rule for whole layers costs 1 to 7 points with skewed labels and inputs that are not centered.

**Test.** tests/pytorch/test_batch_norm_after_relu.py.
