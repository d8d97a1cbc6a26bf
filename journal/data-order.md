# Data order: a cursor in place of probes

## The problem

A restarted worker has to continue in its data without a checkpoint. Releases up to 0.2.3 probed the loader: they opened up to five epochs, compared
fingerprints of their first batches, and guessed whether it shuffles, has a fixed order or consumes a queue. Each fix left a remainder:

- A fixed order with a private augmentation looks like a queue, and was replayed ([WRONG-22](bugs/wrong-22-replayed-batches.md)).
- A second epoch could wait for a lock of the first, or close a generator that the first had stored ([HANG-134](bugs/hang-134-probed-epochs.md), [HANG-142](bugs/hang-142-stream-cleanup.md)).
- A skip loaded its batches, and gave up after 30 s.

Batches also depended on everything that had drawn random numbers before, so no other process could repeat a round.

## The decision

The kind of a loader follows from its type, and nothing is probed. A loader that cannot be positioned is refused, and the script states what it means: a function
of the step, `set_epoch`, or `allow_repeats=True`. A worker has a cursor in an endless sequence of epochs, and all seeds derive from the run's seed, the index, the epoch and the offset.

For a map-style `DataLoader`, the worker draws indices from the script's sampler and loads them through a second `DataLoader` with the same dataset, collation and
worker options. Its keys carry the epoch and the offset, so the loader worker seeds itself per batch, and a skip loads nothing.

## Where a round starts

The plan was to reseed the sampler in each round, so that batch k of round r depends on nothing else. That draws each round independently, and a shard that is larger than
a round is then covered as by sampling with replacement. The table has the part of a shard that was seen after one shard's worth of batches (simulated with the
product's class for the last column; 1,000 batches, H = 50, mean of seeds 70 to 79).

| Worker | Reseed per round | Start at `(r - 1) H` | Cursor |
|---|--:|--:|--:|
| Takes all steps | 63.6% | 100% | 100% |
| Stops after a third of them | 62.9% | 69.9% | 100% |
| Accumulates 4 batches, and says so | 67.4% | 100% | 100% |
| Accumulates 4 batches, and does not | 67.4% | position unknown | 99.9% |

Release 0.2.3 had 100% in each row. So the cursor is a part of the [carried state](carried-state.md), and a round's data is a function of that state. For a worker that takes
all steps it is also a function of the round alone, and a restart changes no batch. The cursor has two more gains. No prefetched batch is dropped at a deadline, so the loader
workers stay ahead across rounds. And a round that is repeated after NaN gets new batches, where a function of the round would meet the same bad batch forever.

## A restart repeats nothing

A new process continues at step `(r - 1) * H`, times `batches_per_step`. The commit gives the exact count after a calibration round, which is shorter. A worker that stopped early is behind that position, so its restart skips some batches and repeats none.
A worker can also be ahead: it accumulates without saying so, a scaler skips steps, or it repeats a round. It then adds a shift to its epoch numbers, once, which is beyond any
epoch that a restart can reach. The batches at a restart's position have then never been used.

- My first version shifted only when a round had used H batches. That lost those batches' place in the first epoch: 95.3% in the last row. Shifting at the first excess batch gives 99.9%, and all
  workers shift in round 1, so a `DistributedSampler` still divides its data among them.
- Rejected on paper: measuring the batches per step in the first step, and then jumping. It repeats that step's batches, and a scaler's first skipped steps distort the ratio.
- Rejected on paper: always beginning a new shuffle at a restart, as before. It is simpler by five lines, but a restart then changes the run.

## Cost

CPU time of the training thread per batch, in three alternating runs on one core of a loaded Intel Xeon (measured on one machine):

| Loader | 0.2.3, µs | Now, µs |
|---|---|---|
| A list | under 1 | 13, 13, 13 |
| `DataLoader`, 16 rows of a tensor | 140, 90, 118 | 204, 140, 180 |
| The same with one loader worker | 609, 584, 580 | 661, 552, 579 |

One seeding of the three generators is 13 µs, half of it in Python's. A `DataLoader` needs three: for the sampler, the augmentation and the step. That keeps the batches independent of the number of loader workers.
The main job's step is 26 ms. `torch.manual_seed` is called only once a round, since it formats a stack trace for each unused kind of device.

## What failed

- The second `DataLoader` and its keys form a reference cycle. When the garbage collector freed one with persistent workers, it closed their queues first and then waited 5 s for each. The worker now stops them itself.
- I first seeded every generator among a stream's attributes. A stream may use one with a common seed to divide its files among the workers, so those keep the script's seed.
- A tester found two gaps. A `DataLoader` subclass with `set_epoch` and a fixed order, as Accelerate's, started again; its samplers show that order, so it now skips. And a generator inside a `Subset` or a transform was not
  seeded, so a restart repeated its augmentation.

## An order that ignores the epoch number (WRONG-260)

The first version trusted `set_epoch` to change a stream's order, and began a new epoch at a restart. A Hugging Face stream has that method even without `shuffle`, so it started again from its first sample.
A sampler that counts its own epochs likewise returned to its first shuffle.

| Option | Why not |
|---|---|
| Compare the first batches of two epochs | It is the probe again. A private augmentation makes a fixed order look shuffled. |
| Store the hash of the first batch | Seeded augmentation changes it, and a new host lacks it. |
| Skip for at most 30 s, as 0.2.3 did | A large shard still repeats. |
| Refuse a stream unless the script states that it shuffles | It breaks every correct script with a stream. |
| **Begin a new epoch, and also skip to the position within it** | Exact for both kinds. A restart loads up to one epoch, or two if the stream has no length. |

I had rejected skipping because it can take hours. That is true only of a stream that is longer than the run; a shard of the main job is ten rounds long. Such a script passes `allow_repeats=True`, which skips nothing.
The Hugging Face Trainer has the same default.

A sampler of the script's own without `set_epoch` is drawn through the earlier epochs, which loads no sample. If the worker reopens an epoch, as after a second `iterate`, that sampler is one epoch ahead, and a restart then uses one whole shuffle a second time.

## What remains

- A fixed order or a function repeats the batches by which the worker was ahead, unless `batches_per_step` accounts for them or its host has [the loop record](loader-changes.md#the-loop-record).
- A sample on which the dataset raises ends every restart of a stream or of an audited worker ([HANG-1051](bugs/hang-1051-restart-never-passes-a-batch.md)).
- torchdata 0.11's `StatefulDataLoader` was run by hand in four configurations. The suite has a stand-in, since torchdata is no dependency.

tests/pytorch/test_data_order.py and test_data_order_runs.py replace test_batches.py and test_batch_comparison.py, which older entries name.
