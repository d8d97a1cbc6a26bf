# WRONG-1156: after a restart, `on_round_start` sees the script's initial model

Found by a test that compared ordinary scripts before and after the fix of [WRONG-1052](wrong-1052-discarded-changes.md). No release committed the hook's changes.

A counter in a buffer ended at 4 in place of 12 after one kill. The hook ran before the round loaded its start, so the module held the local model, and in a new process the initial one.

The worker now copies the commit into the module before the hook, which costs one copy of the model in each round. The hook runs only on rank 0, so this copy uses no collective.
A process's first search for moving averages needs the script's weights, and therefore comes before it.

Test: `test_start_hook_sees_the_committed_model_also_after_a_restart` in tests/pytorch/test_module_changes.py.
