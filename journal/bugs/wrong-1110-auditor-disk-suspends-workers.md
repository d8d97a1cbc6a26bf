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

**Tests.** `test_disk_without_room_for_an_intermediate_state_is_not_the_workers_fault` and `test_error_that_spares_the_control_run_is_lost_unless_a_state_can_cause_it` in tests/auditor/test_hostile_input.py.

## Memory and missing files

A replay that was killed for lack of memory, or that reached a file which only the auditor's copy lacks, still counted as a missing state if the control run survived.

| Option | Result |
|---|---|
| Count every such failure as the auditor's | A hostile state can cause one: Adam broadcasts two moments of the shapes [n, 1] and [1, n], and a forged position can select a missing file. |
| A control run from the worker's data position | It covers a large batch, but not memory that another process takes and returns. |
| Compare the peak memory with the control run's | A large batch has a larger peak too, and a failed allocation has none. |
| **Check that the state cannot be the cause** | Chosen. |

A state is *regular* if its optimizer has only numbers and dense tensors that broadcast to their parameters, and its cursor is within the run's length. Then a SIGKILL and a failed allocation are the auditor's fault, and the audit is `lost`. Other states, such as Shampoo's, are judged by the control run as before.
A state whose *values* make a model allocate more could still escape. So a worker counts as unaudited once two of its audits in a row are lost on auditors that replay others, and the run then ends as degraded. It also counts as overdue, which holds a suspect's weight.

**A wrong first version** excused every OSError too, and any position within twice the run's length. A test on real processes forged a position beyond the last file of a function loader: all ten audits were lost, and the attacker kept its weight. A tighter position would not do, since a forged epoch can select a missing file too. That part is undone.

**What remains.** A file that only the auditor lacks is [a wrong copy](wrong-625-wrong-copy-on-only-auditor.md), and suspends the worker unless the retry goes to another auditor. A wrapper that hides the signal, as torchrun does, leaves a kill to the control run.

**Tests.** `test_lack_of_memory_counts_against_a_worker_only_if_its_state_is_irregular` in tests/auditor/test_hostile_input.py, and `test_worker_whose_audits_are_lost_while_others_pass_counts_as_unaudited` in tests/server/test_missing_states.py.
