# Meeting `finish_by`

## Problem

The leader divided the time left by the median of its own recent round times, which included waiting. Workers that started
75 s late made round 1 look 75 s long, and got 1 round of 100 with 55 s unused. A leader that restarted in an outage ended a
run at round 21 of 150. Once the time had passed, the next round was final, so a run that had exited with code 7 could not
be resumed. Skipping was also the only response, although accuracy depends on rounds more than on steps.

## Decision

`plan_pace` is a pure function of the time left and of recent costs, each a time per step and an overhead per round.

| Question | Choice | Reason |
|---|---|---|
| Time per step | The median worker's own claim | It contains no waiting, and f workers cannot move it. |
| Overhead | Time between two seals, less the median training time; zero in a leader's first round | That round contains the wait for the workers. |
| Estimate | The lower median of 9 rounds | With one or two rounds that is the minimum, so a warm-up or an outage counts for nothing. |
| First response | Fewer steps, equal over the remaining rounds | It is undone by itself when time is regained. |
| Fewest steps | 3 x `min_local_steps` | At `min_local_steps`, every worker slower than the median would miss every round. |
| Skipping | Only after 3 rounds of this leader, and only what the shortest rounds cannot fit | It cannot be undone, and early skips hit the warm-up. |
| Giving up | If one round would have to skip over a tenth of the schedule, or the time has passed | Such a model has not been annealed, and a final round cannot be resumed. The run goes on unchanged, and `wait` exits with 7. |

## Rejected

- Leaving out the rounds that `status` calls paused: a start that is 2 s late is not one, and the threshold would need tuning.
- Storing the estimate in the record, so that a new leader can skip at once: it saves two rounds of delay per failover, and
  adds a stored field whose wrong value would outlive its cause.
- The workers' `projected_seconds` as the whole cost: it leaves out the time from the seal to the commit, which dominates
  once rounds are short.

## Found by an independent reader

- With a fixed `deadline_seconds`, a round was priced at its ordered steps although the deadline ended it sooner. A run that fitted skipped
  5 of 30 rounds and left 19 s unused. The steps are now capped by the deadline.
- The first limit was a quarter of the schedule, and a skip could make the round that was already trained final. An outage in round 31 of 40 thus
  ended a run with no annealing. The limit is a tenth, and the last round is always trained at its own rate.
- With `min_local_steps = 1`, shortening left 1.9% of the planned steps, with exit code 0. Under a quarter now counts as degraded.
- A second reader found that rounding each skip to the nearest round pushed the excess to the end, where it exceeded the limit: a run skipped 30 of 56
  rounds and then missed `finish_by` by 26 s. An excess of one round or more is now rounded up. And a fixed deadline made a slightly late run look as if it
  had lost 89% of its steps, so the reference is now the steps of round 1.
- A third reader found that a run near its end skipped to its final round even when no round fitted into the time left. It then missed `finish_by`, and
  had lost up to a tenth of its schedule for the resumed run. It now keeps its schedule. Left as it is: under a fixed deadline far above the median
  worker's time, the wait for stragglers counts as overhead although it shrinks with the steps, so up to four rounds after an outage may skip too much.

## Whose `finish_by` counts

The leader read `finish_by`, `deadline_seconds` and `min_local_steps` from its own cluster file. After a failover to a host with an older file, the
run skipped rounds for a time that the operator had already moved, which cannot be undone. The three are now fields of `Membership`: every record stores
them, and they change once the files of a majority of the replicas agree (membership.md). "The newest file wins" would have needed a clock, and one edited
host would have decided for the run.
