# What the ResNet's gap is made of

Simulated on the task `resnet` with 32 workers, 150 x 40, the rule `mean` and a weight decay of 3e-3, on seed 0, one run each. One run's noise is about 0.3 points.
The training accuracy is that of 10,000 samples of the shards. **Nothing here is in the product.** [resnet-task.md](resnet-task.md) has the earlier attempts.

## One cause at a time

| Run | Rate | Test | Training |
|---|--:|--:|--:|
| Synchronization | 0.3 | 91.0 | 98.7 |
| The same at a low rate | 0.04 | 89.9 | 99.9 |
| Synchronization, but each BatchNorm batch is one worker's skewed batch | 0.3 | **86.9** | 89.3 |
| Local steps on shuffled shards, plain BatchNorm | 0.05 | 90.4 | 94.5 |
| The same with the fleet's BatchNorm | 0.05 | 90.2 | 94.1 |
| Local steps on skewed shards: the product, with the preconditioner | 0.02 | **88.8** | 91.2 |
| The same, but BatchNorm takes its statistics from samples of all shards | 0.02 | 88.4 | 92.0 |

Of the 2.2 points, local steps as such cost about 0.6, the fleet's BatchNorm 0.2, which is within the noise, and the label skew 1.4. The skewed runs underfit: they lose 3 points on the training set.

The third row misled me. It shows that skewed batches cost 4.1 points with no local steps at all, so I took BatchNorm for the rest of the gap too.
The last row refutes that. There each step has 16 more samples, which give BatchNorm its statistics and have no loss, as in virtual batch normalization. All workers then train one scale-invariant function, and it gains nothing.
So the fleet's BatchNorm already recovers what a better normalization could, unless the noise of 16 samples hides a gain.

## Cures that failed

| Change from the product's 88.8 | Test | Training |
|---|--:|--:|
| BatchNorm on 16 samples of noise with a natural spectrum, which needs no shared data | 88.6 | 91.9 |
| The same with 750 x 8 at twice the rate; with a plain loss | 89.3; 89.4 | 93.2; 92.2 |
| The fleet's BatchNorm at 750 x 8, a plain average, and a rate of 0.2 | diverged | |
| No weight on the committed statistics | 88.7 | 91.9 |
| Half the rate | 88.5 | 91.8 |
| An outer gain of 11 in place of 3.9 | 87.9 | 91.3 |
| A gain of 13 at a quarter of the rate | 88.7 | 92.1 |
| A drift gain of 0.5 with a decay of 0.995, and a third of the weight decay | 88.7 | 92.4 |
| The loss's adjustment fading with the square root of the rate | 88.7 | 91.2 |

Two repairs after the run show where the error is not. Exact BatchNorm statistics of the union change the product's runs by -1.8 to +0.1. An output layer fitted again on the union gains 0.3 to 0.7. So the features themselves are worse.

## What stands in the way

Five times as many rounds gain about 0.7, and then 1.6 remain with neither skewed statistics nor much drift per round. I did not isolate that remainder.
An explanation that fits: synchronization gains 1.1 from a high rate with a strong weight decay. That shrinks the weights, to a norm of 0.5 to 0.8 in the middle layer, and a batch of 32 skewed samples then makes even eight steps far from linear.

Only the shuffle has closed the gap. Augmentation was not tried, because it answers overfitting. Noise as BatchNorm's reference matches the fleet's BatchNorm with no carried state, at half as much compute again;
it was not tried on `cnn`, whose sites differ in their inputs, or on a pretrained model, whose function it would change.

The method was frozen after these runs.

## At 256 workers

On the unused seed 70, the audited run of 200 x 20 reached 89.0 (worst class 63.4) against 90.1 (71.6). The baseline's best point had been at the edge of its grid; half its rate with twice its weight decay gave 90.2 (70.4) on that seed.
This machine has AVX2 only, and a run of `cnn` at 1,500 x 100 took it 63 minutes, and one of an MLP 24. That left no time for the night regime, or to tune the workers' rates at that size.
