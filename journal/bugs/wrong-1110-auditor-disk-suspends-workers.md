# WRONG-1110: an auditor's nearly full disk suspended and retired honest workers

**Found** by a test of the core on real processes. With 16 MB free on the auditor's disk, four of six honest workers were suspended within 30 rounds.

**Cause.** A suspect's replay writes an intermediate state, and failed there. The auditor blames a worker if a control run without its state succeeds, and the control run has one round and writes no state.

| Option | Result |
|---|---|
| Make the control run write as much | A concurrent audit can free the space in between. |
| Report the fault in a file, or in the exit code | A full disk takes no file, and a wrapper such as torchrun changes the code. |
| Treat every OSError as the auditor's | A forged position can select a missing file, and would then escape every audit. |
| **The replay renames an existing file** | Chosen. It does so after any error on its own files, and if the script ends with an error that no state can cause, such as ENOSPC or EIO. |

Such an audit is `lost`. If the state was only needed for the replay from a cleared state, the match is reported without that sketch, so the worker keeps its weight and gains no allowance.

**Cost.** None without a fault.

**Open.** A replay that is killed for lack of memory, or that reaches a file which only the auditor's copy of the shard lacks, while the control run does not, still counts as a missing state. A hostile state can cause both.

**Tests.** `test_disk_without_room_for_an_intermediate_state_is_not_the_workers_fault` and `test_error_that_spares_the_control_run_is_lost_unless_a_state_can_cause_it` in tests/auditor/test_hostile_input.py.
