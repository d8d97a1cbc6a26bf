# WRONG-1039: with auditors, two DataLoaders get the same order and augmentation

Found by a test against the libraries' documented behavior.

## Symptom and cause

`create_batches` zipped two shuffled loaders with `num_workers=1`. With an auditor, their batches were equal in 120 of 120 steps, and without one in none.

An audited worker creates each loader's iterator inside `fork_rng`, so that a validation which replays skip draws nothing from the global generator. The next iterator therefore drew the same seeds.

## Options

| Option | Result |
|---|---|
| Suppress the draws only outside `get_next_batch` | Two loaders that the step itself opens stay equal, and each batch pays for a flag. |
| Number all iterators of a round | A validation that replays skip shifts the later numbers. |
| **Number the iterators of a round that are created from one state of the generator** | Chosen. Each batch reseeds the generator, so a validation shifts no later batch. |

My first sketch left the first iterator with the global state. A loader without processes draws its order later, outside the fork, and the second such loader would then have had the first loader's order. So every iterator is reseeded.
The counters are cleared in each round, because a repeated round returns to the same states.

It costs one draw and one seeding for each iterator, in audited runs only.

Test: `test_loaders_of_an_audited_script_get_different_orders` in tests/pytorch/test_loader_changes.py.
