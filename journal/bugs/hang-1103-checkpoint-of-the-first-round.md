# HANG-1103: a worker that loads its checkpoint after a kill in round 1 exits for good

Found by a test of the connectors. The worker refuses weights that are loaded between `Worker()` and the loop, since a new run would discard them. It took every process that joined at round 0 for a first start, and so refused a restarted script's own checkpoint.

| Option | Result |
|---|---|
| Skip the check if the optimizer has a state | An earlier run's checkpoint has one too, and is what the check is for. |
| Skip it in a process that the launcher has restarted | It misses a restart of the launcher, and accepts a script that crashed before its first check. |
| **Store on the host that the check has passed in this run** | Chosen. It costs one small file per rank, in the state directory's `starts/`. |

A spare that loads another host's checkpoint in round 1 is still refused, with the cause.

Test: `test_own_checkpoint_is_accepted_after_a_restart_in_the_first_round` in tests/pytorch/test_model_contents.py.
