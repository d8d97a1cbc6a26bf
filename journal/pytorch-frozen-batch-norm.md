# Keeping a deep network stable when BatchNorm is frozen

## Problem

Under label skew, BatchNorm on batch statistics costs about 30 points on the `cnn` task, so the layers are frozen part of
the way through the schedule. The freeze point, 0.2, had been tuned on that two-layer network. The first sign of trouble
was a toy test that fell from 99% to 23% once frozen. The target model is a ResNet-50, so the next test was its depth:
its 16 bottleneck blocks at a sixteenth of the width or less, on Fashion-MNIST, 4 workers, 20 rounds of 75 steps, momentum
SGD at 0.05 with a cosine. On a real local cluster it gave NaN in the first frozen round, and 82.1% with no freezing.

## A wrong guess

That freezing alone is unstable at this rate. In one process it is not: the deep network ends at 82.3% frozen at 0.2
against 83.3% live (rate 0.1), and 81.6% against 82.5% (rate 0.02).

What differs in a run: the committed statistics were measured on the workers' local weights, and the outer step then
moves the weights further. The mismatch compounds with depth; with live BatchNorm the committed model scores 10% in
evaluation mode for the first four rounds. Frozen, the workers train on that miscalibrated network.

## Options

Single-process simulation (plain mean, outer step, drift correction, median buffers), Dirichlet 0.1, accuracy in % on
2,000 test images. "Clip k" limits the gradient's norm to k times its running mean, only while frozen.

| Freeze at | Remedy | Seed 0 | Seed 1 | Seed 2, rate 0.1 |
|---|---|---|---|---|
| never | | 68.3 | 53.8 | 50.2 |
| 0.5 | none | NaN | 55.2 | NaN |
| 0.5 | reset the outer velocity at the freeze | NaN | | |
| 0.7 | none | 72.5 | | |
| 0.2 | limit each step to 0.2% of the weights' norm | 32.9 | | |
| 0.2 | clip 1.5 | 70.7 | 39.7 | |
| **0.5** | **clip 1.5** | **77.6** | **67.8** | **57.8** |
| 0.5 | clip 1.1 | 74.8 | | |
| 0.5 | clip 3 | 76.2 | 66.4 | 50.5 |
| 0.7 | clip 1.5 | 76.2 | 68.3 | |

A later freeze alone is no fix: 0.5 survived Dirichlet 0.5 on the real cluster (81.9%), and then diverged here. The clip
alone removes every NaN, but at 0.2 it can end below no freezing. Both together beat no freezing by 8 to 14 points. The
limit is relative to the running mean so that it needs no setting and is independent of the loss scale.

An earlier freeze gains 0.5 to 0.9 on the two-layer `cnn`, and in 20 rounds 0.2 is still inside the warm-up, so the deep
network was run again for 100 rounds of 50 steps. Freezing at 0.2 gave 80.6 and 76.7 on two seeds, and 0.5 gave 84.6 and
82.4. The default stays.

## Check, and the cost where it is not needed

Measured on one machine, with real server and worker processes:

| Task | Result |
|---|---|
| Deep network, Dirichlet 0.5, one run each | 82.8 frozen at 0.5 with the clip; 78.8 at 0.2 with the clip; 80.7 and 82.1 in two runs never frozen |
| `cnn`, 8 workers, 40 rounds of 200 steps, seeds 0 to 2 | clip 1.5: 79.4, 77.8, 75.9; clip 3: 79.7, 78.5, 75.5; none: 79.4, 78.7, 75.8 |

The clip costs the shallow network 0.2 points on average, less than these runs can resolve.

## Limits

These runs are short and small, and the choice was made on the same seeds. No full-width ResNet-50 was trained to
convergence, and AdamW was not tried. A worker that starts after the freeze takes its first gradient as the mean. The
norm is read on the host, which on a GPU is one synchronization per step.

## Keeping the layers frozen

Setting `training` before each batch fails if the loop body calls `model.train()`. Forward hooks fail for a model that
was compiled before the freeze, because the compiled code does not see new hooks. Replacing `train` on each layer passes both.
