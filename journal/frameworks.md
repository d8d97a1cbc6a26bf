# Epochs, trainers, several optimizers and training alone

## The problem

Porting Lightning took 16 changed lines and the Trainer 18. A loop with epochs had to lose them, and with them its validation, its checkpoints and its scheduler's length.
The sources read were Lightning 2.6.6, Transformers 5.27.1, Accelerate 1.16.0 and timm 1.1.0.

## What an epoch is

| Option | Result |
|---|---|
| A pass over the worker's shard, as in an unreleased commit | Workers are in different epochs, a restart begins at 0, and a scheduler of epochs must be resized. Whatever the script does by epoch cannot be replayed. Validation sees a local model. |
| One round | 1,900 validations a night. |
| **An equal part of the rounds** | It is a function of the committed round. Schedulers keep their length, and an epoch ends at a commit, so validation sees the committed model. |

The script's code between two epochs runs after the next round has opened, so that the pause tracker sees it as a pause that all workers take. BatchNorm prepares the round only after that code. At first it did so before, and
an audited run that froze a layer at the top of an epoch was refused in that round.

A restarted worker skips the earlier epochs, so `if epoch == 5: unfreeze()` would silently never run. Yielding the earlier epochs without batches would fix that, but scripts divide by
their batch count, and would validate and save once for each. So unfreezing is declared. That also tells the layout which frozen parameters must be sent. Sending all
that the optimizer holds was rejected: `SGD(model.parameters())` with a frozen backbone is common, and stored runs would no longer resume.

## The trainers

The unreleased commit let the trainers read their own loaders, and only synchronized in a callback. Their batches then follow from no cursor, so neither a restart nor an audit can find them.
Now both take their batches from the worker. That needs three of Lightning's loop methods and three of the Trainer's to be wrapped, since no callback reaches the loader.

| Framework | Behavior | Consequence |
|---|---|---|
| Both | Their counters include steps that a scaler skips, and know nothing of a repeated round. | The loops get no limit. The script reads the run's `max_steps` and `global_step` ([WRONG-1059](bugs/wrong-1059-counters-of-the-trainers.md)). |
| Both | They end an accumulation at the loader's end. | An epoch has no length, so each step has the same number of batches and a round starts aligned. |
| Lightning | It reads one batch ahead if the loader has no length. | It gets a fetcher that does not. |
| Lightning | The forward and backward pass run inside `optimizer.step(closure)`. | The worker's gradient clip ran before the gradient existed. It now follows the closure's first call. |
| Lightning | A checkpoint by steps is saved before the round's commit, and only once for a step. | The last one held a worker's local model. It is written again. |
| Lightning | The default progress bar and a fractional `val_check_interval` take the epoch's length from the loader. | An infinite length crashed that bar, which the first example had turned off. Both now get the epoch's expected batches. |
| Lightning | On one device it takes `RANK` for its own rank. | Only worker 0 wrote logs. The callback resets the rank. |
| Trainer | It fetches all batches of a step at once. | Deciding (`prepare_batch`) and fetching (`take_batch`) are separate calls. |
| Trainer | No callback hears of an exception. | The wrapper of its epoch closes the worker. |
| Accelerate | Its loader reads ahead, and its scheduler steps once per rank. | The worker reads the loader inside and moves the batches itself. The scheduler counts optimizer steps. |
| timm | A scheduler is a function of the position that the loop passes. | It becomes a `LambdaLR` that calls timm's code, with its noise and `lr_scale`. |

## Several optimizers

One wrapper that steps all of them would not fit a GAN, whose optimizers step at different times. Each keeps its own hooks, drift correction, clip and schedule, and the first one's steps count.

## Training alone

A script that refers to no run gets an `ArrayWorker` without a network, whose commit is the local model. So all checks and the data order are those of a real run, and a test shows that its steps equal a plain loop's bit for bit.
Its length is the default of `pullpush run`. Real passes for a loop with epochs were rejected, because the script has sized its scheduler before the worker sees the loader.
Any variable of a launcher, even an empty one, and any `cluster_file` or `index` rule it out, so a broken deployment never trains alone.

## Accuracy of the examples

Measured on one machine, one seed, in %: two workers and 16 rounds of 63 steps, against the plain script's 2,000 steps.

| Example | Changed lines | Plain | Two workers |
|---|--:|--:|--:|
| DDP, two ranks each | 4 | 95.1 | 95.0 |
| Lightning | 2 | 94.9 | 95.1 |
| Trainer | 2 | 94.9 | 95.0 |
| Accelerate | 5 | 94.8 | 95.0 |
| timm | 4 | 95.1 | 95.0 |
| Moving average | 4 | 95.2 | 95.2 |
| Two optimizers, unfrozen backbone | 4 | 94.7 | 94.6 |

Under torchrun with two ranks each, Lightning scored 95.1, the Trainer 95.0 and Accelerate 95.3. The task is easy and its shards are IID, so these figures show that the ports train, and not what local steps cost.
