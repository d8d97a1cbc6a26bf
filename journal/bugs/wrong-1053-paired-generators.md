# WRONG-1053: equally seeded transforms for inputs and masks get different seeds

Found by a test of ordinary training scripts.

## Symptom and cause

A dataset had one transform for its inputs and one for its masks, each with `RandomState(47)`. The run exited with 0 and 42.8%, where plain PyTorch has 95.1%.
The worker reseeds a dataset's own generators before each batch, and gave each its own seed.

## Options

| Option | Result |
|---|---|
| Derive the seed from a hash of the generator's first state | An unseeded generator has another state in each process, so restarts and replays would differ. |
| Group by state once, when the loader is selected | It misses transforms that the script assigns later, and generators that `worker_init_fn` or `set_epoch` creates. |
| Group by state at each pass | A validation that draws from one of two equal generators separates them on the worker, but not in a replay. |
| **Group at each pass, in the process that loads, and keep earlier groups** | Chosen. |

A group has the seed of its first member, so a dataset without equal generators keeps its batches. A sampler's generators are grouped in the same way.

The search now also enters dicts, and with them `nn.Sequential`, as well as `functools.partial` and lists of generators. Otherwise one of two paired transforms could be found and the other not.
I also found that a generator which `worker_init_fn` creates was never reseeded, since the list came from the parent process. It repeated its numbers in each new loader process of a pass.

## Cost and limits

A step costs the same; [the design entry](../loader-changes.md) has the cost of a pass. Generators with equal seeds that draw different amounts are equal again at the start of each batch, where plain PyTorch lets them drift apart.

## A partner outside the attributes

A generator in a closure, a default argument, a global variable, a class or a helper object kept the script's seed, while its partner was reseeded. If the attributes hold any generator, the worker now also searches all that the dataset's code can reach, and adds those generators that equal a found one.
Two generators that are both hidden keep their seeds, and so stay equal. The search runs once in each loader process, and visits at most 20,000 objects.

Searching the whole heap was rejected. It would also reseed an equal generator of the validation set, and a forked loader process would copy every page.

Tests: `test_equal_generators_stay_equal_and_others_stay_different` and the three tests after it, in tests/pytorch/test_loader_changes.py.
