# WRONG-1311: full disks retired honest workers, and the run stayed paused

**Found** by a test of audits on real processes. Another file filled the disks of six workers for 100 s. Five were suspended and three retired, and the run then waited for a pardon.

**Cause.** A worker claimed the hash of a state that it could not write. Recycled files cover the steady state, so one state was lost whenever a pin kept a file.

| Option | Why not |
|---|---|
| Reserve the files at the start | The number of pinned states has no fixed bound, and a disk can be full from the start. |
| Contribute nothing while the disk is full | A shared volume would pause the run. |
| Excuse more than f missing states | It does not help one worker, and a state that is lost for good would be requested for ever. |
| **Keep the state in memory** | Chosen. |

The writer moves to memory at the failed write, and not at the end, because the optimizer's arrays are written early and change with the next step.

**Cost.** Up to about six states of memory while the disk is full. A worker that restarts in that time loses them.

**Tests.** `test_state_is_complete_wherever_the_disk_fills` and `test_unwritable_directory_keeps_the_states_in_memory` in tests/auditor/test_state_store.py.
