# OTHER-4: the documents contradict each other

**Found by** the review of f832a16, which listed 18 contradictions. No test can show them.

| Number | Subject | Resolution |
|---|---|---|
| 1, 2 | P5 and P6 are missed | The code is at fault. The promises stand, and the README lists each miss. |
| 3 | The worst attack | The README's known issues have the worst loss that was measured. |
| 4 | `resume` against P1 and P2 | The README and the guarantees name it as the one exception. |
| 5 | `get_status` went back | Fixed in the code: [WRONG-20](wrong-20-status.md). |
| 6 | Whose file lowers the quorum | The runbook was wrong, and now says to copy the bundles. |
| 7 | Late work and momentum | The text was imprecise: no late update enters a round, and the optimizer's state is documented to stay. |
| 8 | Shared keys | The code is at fault: [SECURITY-6](security-6-shared-keys.md). |
| 9 | "Nothing has to restart" | The text was wrong for a host that gains a process. |
| 10 | Surviving a site's loss | The text lacked the condition that the other sites hold 40% of the workers. `check` reports it. |
| 11 | Updates across site links | The text lacked the coordinate-wise rules. |
| 12 | The exit code of `status` | It is 0 for every state, but not for unreadable input. |
| 13 | An expired `--finish-by` | Both statements held, before and after the deadline. The text now says when. |
| 14, 15 | `--overwrite`, and unchanged exports | The changelog and the API page were wrong. |
| 16 | Clocks ordered `resume` | Fixed in the code: [LOSS-6](loss-6-resume-order.md). |
| 17 | `TensorSpec` | The API page names the exception. |
| 18 | `train.sbatch` | Its header lists the exit code of `check`. The first node is the operator's machine, as the manual says. |
