# The preconditioner: slower steps along each layer's strongest input directions

Simulated on tuning seeds 0 and 1 (one seed where marked †), with stragglers, the adjusted loss and the rule `mean` unless stated. One run's noise is about 0.3 points, and the worst class is in parentheses.
A size is workers, rounds x H. The screens used an exact eigendecomposition of 256 noise samples; rows marked * ran the product's code.

## Problem

[site-drift.md](site-drift.md) found that `cnn`'s gap comes from stiff directions, in which each worker converges to its own optimum within a round. Damping the top 8 gained 0.3 to 0.7 with the fleet's BatchNorm, and was left.
It had not been tried with Adam, on small fleets, on sorted shards or under attack.

## What each choice gains

| 64, 500 x 50, an outer gain of 15.6 | `cnn` | `mixture` |
|---|--:|--:|
| None, at the task's rate | 83.5 (79.3) | 88.0 (82.8) |
| None, at twice the rate | 84.0 (79.8) | 88.0 (82.6) |
| Top 8, on the gradient | 83.7 (80.1) | 88.3 (81.7) |
| Top 8, on the optimizer's step | 83.3 (79.4) | 88.2 (83.4) |
| Top 15, on the step, at twice the rate | 84.7 (80.7) | 88.7 (83.9) |
| The same on the gradient† | 84.3, as on the step | |
| Top 15, on the step, at four times the rate | 85.1 (81.9) | |

At the same rate it gains little here. It lets the other directions take a higher rate, which gains nothing without it.

| `mixture`, two classes per worker, 20, 100 x 100; synchronization has 86.4 | Accuracy |
|---|--:|
| None; plain averaging | 65.0; 52.9 |
| Top 1†; top 8; top 15 | 71.9; 73.7; 74.5 |
| Top 15 from 512 samples of all shards, in place of noise† | 74.7 |
| Top 15 under each worker's own start, in place of the committed model | 75.0 |
| At three times the rate†: none; top 15; top 32; top 15 with squared factors | 63.7; 75.5; 76.4; 76.6 |
| A tenth of the rate for the biases†, at the task's rate and at three times it | no change; -2.1 |

The product transforms the gradient, because that needs no state and leaves the drift correction alone. It has a rank of 16, the width of one vector register in the simulator; a higher rank may gain a little more.
It measures in every round, so nothing enters `CarriedState`.

## The battery, at the same learning rate

| Run | Without | With |
|---|--:|--:|
| One class per worker, 40, 200 x 100* | 20.9 (7.1) | **65.6** (55.0) |
| Two classes per worker, 20, 100 x 100* | 65.0 (55.3) | **73.9** (65.5) |
| Five classes per worker, a constant rate, 20, round 108*, four seeds | 78.3 (70.9) | 81.0 (73.3) |
| `wide-mlp`, AdamW, 20, 40 x 100* | 67.7 (53.2) | **76.0** (68.3) |
| `deep-cnn`, AdamW, 20, 60 x 100* | 84.2 (78.9) | **88.0** (84.3) |
| `mixture`, AdamW, 20, 100 x 100 | 77.8 (70.1) | 79.0 (71.8) |
| `mixture`, 4, 50 x 100 | 71.5 (59.8) | 73.2 (61.2) |
| The same with IID shards | 77.2 (67.6) | 78.3 (71.9) |
| `cnn` from a trained model, 20, 100 x 50 | 80.3 (75.8) | 80.6 (76.3) |
| The same, 64, 300 x 50*† | 82.9 (78.3) | 83.1 (78.9) |
| `resnet`, 32, 150 x 40*, seed 1 | 88.4 (70.5) | 88.2 |
| `cnn` with inputs around 0.5, 20, 100 x 50* | 68.5 (60.3) | **67.4** (57.7) |
| The same around 128* | 67.9 (59.7) | **67.2** (58.8) |
| `mixture` with inputs around 0.5, 20, 100 x 100* | 70.8 (55.3) | **69.7** (52.5) |

The IID row shows that a part of the gain is plain faster optimization, which synchronous training could have too. The baselines do not use it. [resnet-task.md](resnet-task.md) has the runs at 256 workers.

## Under attack†

I expected it to help attackers, since honest workers undo a shift in a damped direction more slowly. Under the rule `spectral`, on `mixture` with 40, 150 x 100, it did not. Each attack ran at one strength, and none was designed against it.

| Attack | Without | With, at twice the rate |
|---|--:|--:|
| None | 85.5 | 86.7 |
| `dead-units` | 83.6 | 84.6 |
| `scaled-split-shift` | 81.1 | 83.5 |

## Why the script must turn it on

The noise must have the model's input shape, and resemble its inputs: the last three rows of the battery lose a point. A worker could note the shape of its first batch, but it cannot know that the model takes that tensor alone,
that the tensor is standardized, or that a forward pass has no side effect. So the script states the shape. That also leaves every existing script and stored run as it was.

My first interface took a tensor of probe inputs. A user would naturally pass a batch of the worker's own shard, and each worker's own directions cost 18 points in site-drift.md. Real samples gain nothing over noise, so the worker draws the noise.

A compiled graph does not call hooks that were added later, so the measurement runs under `torch.compiler.set_stance`, which needs torch 2.6.

## Cost

Measured on one CPU core with ResNet-50, batches of 32 and 54 layers: the measurement takes as long as 2.2 steps per round, and less memory than a step. The transformation takes 0.3% of a step on images of 224 x 224, and 3.2% on 64 x 64.
On a GPU it adds about three kernel launches per layer and step, and a wait per layer and round; that has not been measured.

## Off the critical path

Until release 0.7.0 each round began with the measurement. With ResNet-50 on 32 x 32 images that took 1.3 s on one core, and 1.7 s of an idle time of 4.1 s on 256 separate machines. The forward pass was a third of it, and the subspace iteration and `unfold` most of the rest.

A worker now measures the parent commit between its upload and the commit, in every round up to round 4, then in every 4th, from round 64 in every 8th, and from round 128 in every 16th. `get_source_round` has that schedule, and the simulator calls it too.

### What each option loses

Simulated with 20 workers and the rule `mean`, on seeds 0 to 7 or 0 to 9. Each figure is the mean change of accuracy in points against a measurement before every round, paired by seed, with its standard error.

| Option | `mixture`, two classes per worker, 60 x 50 | `cnn`, 60 x 50 |
|---|--:|--:|
| One round old, in every round | -0.03 (0.05) | |
| The same with 64 samples; with 32 | -0.61 (0.10); -2.17 (0.16) | |
| **One round old, in every 4th round** | -0.21 (0.04) | +0.02 (0.10) |
| The same in 64 rounds, which take less time than 60 did | +0.95 (0.04) | +0.54 (0.09) |
| In every 4th round, with 256 samples | +0.16 (0.07) | |
| In every 8th round; on `cnn` with at most 1,024 rows and six seeds | -0.57 (0.11) | -0.02 (0.13) |

With 400 rounds of the first task, every 4th round gives +0.08 (0.14), and the growing interval +0.10 (0.15). With 12 x 200 of `cnn`, every 4th round gives -0.01 (0.14), on six seeds and at most 1,024 rows.
The row of 64 rounds assumes the reference's saving of 1.4 s in 16 s. A worker whose measurement was cheap, as on a GPU, gains no time, and keeps the loss of 0.2 points on short runs with sorted shards.

I had expected fewer samples to be free, and age to cost. It is the other way round: the estimate's noise matters, since it also raises the 16th eigenvalue. A limit of 1,024 rows in place of 4,096 saved 0.15 s, but changed a known factor from 0.048 to 0.072, so it was dropped.

### What it needed

- **The directions are carried state,** 3.5 MB for ResNet-50. The alternative was to give auditors and restarted workers an older committed model, which neither holds.
- **A forged state must gain little.** One forged state now lasts up to 16 rounds. So the state holds orthonormal directions and factors from 0.01 to 1, which an import checks: a forger can choose which 16 directions of a layer to shrink, and cannot enlarge or reverse a gradient.
  The state's round must fit the schedule, or the worker measures anew, and a replay from a cleared state measures anew too. No attack was simulated against this.
- **The module holds the local model during the wait,** so the pass runs on a copy of the committed values. Views would save 4 bytes per parameter for a second, but a forward pass that writes to a weight would then damage the committed model.
- **The pass has its own seeds,** since it now follows the script's last step, after which logging code may have drawn numbers.
- `Tensor.unfold` replaces `nn.functional.unfold`, which took 0.19 s.

### Results, and what remains

From the commit to the next step, a worker's median CPU time went from 1,206, 1,250 and 1,032 ms to 116, 111 and 117 (measured on one machine, alternated).
On 256 separate machines, the median from the verified model to the next step went from 1.5 s to 0.09 s, and the one measurement in that run delayed the mean worker by about 0.16 s.

**It does not fit into the wait entirely.** In a later run of 24 rounds, a measurement took 1.5 s of CPU time on those machines, and the mean from the commit to the verified model was 0.52 s in the five rounds with one, against 0.18 s in the others.
That is 0.08 s a round with an interval of 4, and 0.02 s with 16 (computed). Spreading the layers over several waits would repeat the forward pass, or keep an old model in the carried state; neither was built.

A worker still measures before a round, from the newest commit, in its process's first round, after an audit's reset, and after it has missed a measurement. In that run 0.4 to 4% of the workers took about 2 s of CPU time there in each round, probably for that reason.
A worker with several ranks always measures before the round, on the same schedule, because its forward pass may need all ranks.
