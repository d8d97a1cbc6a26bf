# Lightning, the Trainer, Accelerate and timm

## Problem

None of the four could be ported from the manual: two own the loop, one wraps the optimizer, and one has its own schedulers.
Read for this: Lightning 2.6.6, Transformers 5.27.1, Accelerate 1.16.0 and timm 1.1.0.

## The interface

| Option | Why not |
|---|---|
| Wrap the loader that the framework gets | Both trainers fetch ahead, so they would train on after the last commit. |
| Synchronize inside the optimizer's step hook | Clamps and moving averages that follow the step would act on the next round's start. |
| Make `iterate`'s work between batches public, as `prepare_batch` | Chosen. Each callback calls it once per batch, before validation and checkpoints. |

## What the sources showed

| Framework | Behavior | Consequence |
|---|---|---|
| Both trainers | Their step counters include steps that a scaler skips, and know nothing of a repeated round | `max_steps = rounds * local_steps` would end a worker before the run. It only sizes the scheduler, and is then lifted |
| Trainer | The number of epochs is fixed before any callback runs | The callback takes the trainer, and wraps `set_initial_training_values` |
| Trainer | It takes one step before it looks at `should_training_stop` | A worker that starts after the run's end loads the final model again |
| Trainer | It builds the scheduler on Accelerate's wrapper, not on the optimizer | The first version refused it as a scheduler of another optimizer |
| Lightning | `estimated_stepping_batches` is `max_steps` if `max_epochs` is -1 | An unchanged `configure_optimizers` gets the run's length |
| Lightning | A checkpoint is restored after `on_fit_start` | The worker is created in `on_train_start` |
| Lightning | Modules read `max_epochs` for `T_max`, and `estimated_stepping_batches` during training | With the limits lifted they got -1 and infinity. `max_epochs` is now the rounds until `on_fit_start`, and the estimate is constant |
| Lightning | On one device it takes `RANK` for its own rank | Only worker 0 wrote logs. The callback resets the rank |
| Lightning | `WeightAveraging` copies its average into the model at the end | A late worker ended with its random initial weights, and one that had diverged with NaN. It is now one of `moving_averages` |
| Accelerate | Its optimizer has no hooks, and calls the real one only for a real step | The worker observes the real one |
| Accelerate | It steps the scheduler once per process | A step is that many positions |
| timm | A scheduler is a function of the position that the loop passes | It becomes a `LambdaLR` that calls timm's own code, with its noise and `lr_scale` |

A Lightning module's own `on_train_batch_end` runs after the callbacks', and so after the synchronization. What it does to the
weights then counts toward the next round.

## Accuracy of the examples

Measured on one machine, one seed: two workers and 20 rounds, against one process on the same number of samples, in %.

| Example | 1,000 steps in all | Plain | 2,000 steps (the test) | Plain |
|---|---|---|---|---|
| DDP | 94.5 | 95.0 | 95.1 | 95.1 |
| Lightning | 94.9 | 94.6 | 95.0 | 94.9 |
| Trainer | 94.6 | 94.6 | 94.9 | 94.9 |
| Accelerate | 94.8 | 94.8 | 95.2 | 95.2 |
| timm | 94.3 | 94.8 | 94.9 | 95.1 |
| Epochs | 94.5 | 95.0 | 95.2 | 95.1 |
| Moving average | 94.5 | 95.0 | 95.2 | 95.1 |
| Quantized | 93.2 | 94.6 | 94.5 | 95.0 |

At 1,000 steps the quantized example missed by 1.4 points. The guesses were the fleet's BatchNorm and the pull-push step, but it
scores 93.2 without either. So small a run is a plain average, in which each worker takes half of the plain script's steps, and
SGD has not converged after 500. All examples were made twice as long.

A control confirms it, on four seeds. The plain quantized script scores 94.2 to 94.5 after 1,000 steps of 32 samples, and 93.3 to 93.6
after 500 steps of 64, which is two workers that synchronize every step. Two workers with 20 rounds of 25 steps score 93.3 to 93.7.
