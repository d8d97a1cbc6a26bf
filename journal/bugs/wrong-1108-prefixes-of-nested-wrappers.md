# WRONG-1108: with two DDP wrappers, the export keeps their `module.` prefixes

Found by a test of the connectors. Two wrapped networks in an `nn.ModuleDict` gave `first.module.weight`, which the unwrapped model cannot load. Only the top module was unwrapped.

| Option | Result |
|---|---|
| Remove `module.` from the names, as for `torch.compile` | A model may have a child of that name, and BatchNorm layers and the preconditioner have names of their own. |
| Replace the wrappers in the script's container | The loop calls them through it, so the ranks would stop averaging. |
| **Give the worker a shallow copy of each container of wrappers** | Chosen. It shares all tensors and the inner modules, and costs nothing per step. |

A stored run with such prefixes still opens. To resume it, the script passes a container with the old names, as the changelog describes.

Test: `test_nested_wrappers_of_one_rank_keep_the_tensor_names_and_allow_unfreezing` in tests/pytorch/test_distributed.py.
