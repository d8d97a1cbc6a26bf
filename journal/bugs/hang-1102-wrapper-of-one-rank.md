# HANG-1102: Accelerate wraps a single process's model in DDP, and `unfreeze` crashes

Found by a test of the connectors. The launcher's `WORLD_SIZE` makes `prepare` return a `DistributedDataParallel` of one rank. It raised in the second step if a parameter had no gradient, so every worker crashed.

| Option | Result |
|---|---|
| Hide `WORLD_SIZE` and `LOCAL_RANK` | Scripts select their shard by the first, and Accelerate selects the device by the second. |
| Refuse, and ask for `find_unused_parameters` | The script is right without the launcher. |
| **Turn off the wrapper's reduction** | Chosen. One rank has nothing to average, so a step does less work. |

`prepare` still returns a wrapper, so `model.attribute` needs `accelerator.unwrap_model`, as on several devices. That fails at once with an `AttributeError`.

Test: `test_nested_wrappers_of_one_rank_keep_the_tensor_names_and_allow_unfreezing` in tests/pytorch/test_distributed.py.
