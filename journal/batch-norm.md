# BatchNorm under label skew

Single-process simulations of the `cnn` task: 64 workers, Dirichlet 0.1, rule `mean`, seed 0, one run each.

## Problem

With batch statistics and a median of the buffers, the CNN reached 50.6% in 100 rounds. The baseline reaches 85.9%.

The first guess was the buffers: a median of the workers' variances leaves out the variance between workers. But the
damage is in training. A worker's batch has two or three classes, so its mean is class information, and subtracting it
trains a different function from the one that is evaluated.

## Options, at 100 rounds

| Option | Accuracy |
|---|---|
| Batch statistics, median of buffers | 50.6 |
| Mean of buffers, which is not robust | 59.1 |
| Adjusted loss at 0, at 1 | 52.4, 52.8 |
| Freeze the statistics at progress 0 (no normalization) | 81.8 |
| at 0.03 | 81.5 |
| at 0.2 | 82.2 |
| **at 0.5** | 81.6 |
| at 0.8 | 79.6 |
| Baseline at rate 0.1: live, frozen at 0.2 | 85.4, 85.3 |

At 300 rounds, with slightly different drift settings and weight decay, 0.2, 0.5 and 0.7 gave 83.8, 83.0 and 82.8.

Once the layers are frozen, their gain and bias absorb any error in the statistics, so the robust median stays. Freezing
costs the baseline nothing, so the remaining gap is not BatchNorm's: see recipe.md.

## The choice

0.2 was the default for half an hour, tuned on this two-layer network alone, and made a 53-layer network diverge
(pytorch-frozen-batch-norm.md). The default is 0.5 with gradient clipping, which is right for the deep network and is paid
for here: about 0.8 points for the later freeze, and up to 0.9 for the clip (82.3 to 81.5 at 0.2, and 81.6 to 80.6 at 0.5;
the drift gain also differed in these pairs).

The first half of the run is thus spent at about 50%. Not tried: a looser clip after the first frozen rounds, and
normalizing with committed statistics that keep being updated.

## The task

The first held-out set drew labels independently of sites. Sites differ in both colors and classes, so the baseline learned
that correlation and scored 69% there, but at least 82% with each site's own class mix. That would have flattered the
product. The held-out set now has the distribution of the union of the shards.
