# WRONG-1055: every night draws the same samples, and a restart can repeat batches

Found by a test of the nightly recipe, and by a test of the known issues.

## Every night had the same seed

None of the second night's 1,280 samples was new. All seeds derive from `run.seed`, which was 0 or the template's.

| Option | Result |
|---|---|
| A random seed for each run | The same command no longer gives the same bytes. |
| `init --template` increments the template's seed | One fixed template gives every night the same seed. |
| `init` and `run` derive it from `--initial-model` | It misses a script that loads the last night's weights itself. |
| **Without `run.seed`, round 0 derives it from the initial model's hash** | Chosen. |

The manifest already stored the seed, so a stored run keeps its own. `init --template` no longer copies a seed. A night that starts again from the same model repeats its batches, which keeps runs repeatable.
`demo`, `compare` and the test clusters state their seed, so their workloads are unchanged.

Test: `test_run_without_a_seed_derives_it_from_its_initial_model` in tests/cli/test_seed_option.py.

## A restart repeated batches

A loop with a fixed order accumulated four batches without `batches_per_step`. After a kill, 180 of 480 batches were repeats, because the position is computed from the round.

| Option | Result |
|---|---|
| Refuse a fixed order once the worker is ahead | A scaler's skipped step also puts a worker ahead, and a script's own sampler does not show whether it is fixed. |
| Measure the batches of the first step, and jump | That step's batches are repeats, and skipped steps distort the ratio. See below for what made it work. |
| **Store the position on the host** | Chosen: see [the loop record](../loader-changes.md#the-loop-record). |

A new host has no record, and must yield a batch before it can know how many a step takes. If its first step takes more than `batches_per_step`, it measures a second step too, undoes both, and jumps by the smaller count.
The steps that a new gradient scaler skips therefore do not distort the count, and the repeated batches leave nothing in the model. That costs two steps per such restart, and one flag per step.
If the number of batches varies from step to step, the position is only an estimate.

Tests: `test_fixed_order_continues_under_undeclared_accumulation` and `test_new_host_trains_on_no_batch_twice_under_undeclared_accumulation` in tests/pytorch/test_loop_record.py.
