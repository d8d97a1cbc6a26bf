# What a leader needs in order to use the audited rule

None of this is built. `benchmarks/simulation/audited_cluster.py` and `auditors.py` make the same calls in the same order.

## Call

| When | Call |
|---|---|
| Round 0, or the state is lost | `create_state(worker_count, tensor_count)`. `weigh_round` accepts a gap, and then widens the check of the corrections for about 200 rounds. |
| While collecting | `find_weightless`. Seal those contributions, since they need audits, but do not count them toward Q. |
| Sealing an attempt | `weigh_round(state, AuditInputs, settings, AuditPolicy(), secret)`. Use `result` as any rule's. |
| The commit | Adopt the returned state. Results and picks between the seal and the commit must wait, and be applied to it. |
| An auditor is idle | `assign_audit(state, is_readable, policy, secret)`, then send `running_audits[id].worker` and `.rounds`. |
| It reports, disconnects or times out | `apply_result(state, id, ReplayResult, policy)`, with `LOST` for the last two. A new leader reports every running audit as lost. |
| After each verdict | `find_pause_reason`. On `CONVICTED`, commit the conviction and revoke the host. `pardon_worker` undoes it. |
| After each commit | `list_replacements` for the spares, `list_retained_rounds` for the workers, and `list_unaudited_workers` for `status` and the degraded exit. |
| An index changes its host, for any reason | `replace_worker`. It clears the index's counts, so a host that lost an index through the rule must never get it back. |

## Store

- `encode_state(state)` with each round, on the replicas. It holds sketches and unrevealed pins, so no worker may read it. Its format has no version yet.
- In the record: the convictions, retirements and pardons, which must outlive the state, and `AuditedRound.correction_factor`, which a replay needs. After a lost state, the leader must put the convictions back; no function does that yet.
- For each contribution, until no audit can name it: the header, and the aggregators' hashes of what they received.
- A secret of at least 16 bytes, on the coordinators only. It must not be the sketch seed, which aggregators and auditors have.

## Send

| Message | New fields |
|---|---|
| `ContributionHeader` | The hash of the `CarriedState` that the round started from; the batch count; `is_reset`; `rate_sums`, the learning rate summed over the steps, per tensor or per group. Aggregators must refuse a negative or non-finite sum. The replay compares all of them, and `steps`. |
| `Receipt` | The hash of the slice. |
| To a worker | Its rounds in `list_retained_rounds`; an order to reset, if `standings.has_valid_state` is false; the request for a state. |
| `Commit` | `correction_factor`. A sealed worker multiplies its correction by it before `absorb_aggregate`. |
| From an auditor | The outcome; the first mismatched round; or `Projection.measure` of `ConsensusState.compute_implied_correction()` after the last round. It therefore needs the sketch seed. |

## What the rule assumes of workers and auditors

- **A worker keeps** the starting states of its last `RETAINED_STATE_COUNT` contributions, and those of its retained rounds.
- **A round that was not sealed leaves no trace.** The worker returns to the state that its last contribution produced, less the offset and the residual. Otherwise its optimizer's state after a missed round has no history, and it can forge it at will.
- **A reset is complete.** `is_reset` means the state that an auditor can build alone: no correction, and the optimizer and BatchNorm as at construction. Today a worker can reset its optimizer alone, and loads a correction from a file
  or an aggregator after a restart or a divergence. In an audited run each of those must be a complete reset, or restore the exact committed state.
- **An audit checks the next state too,** against the hash in the worker's next contribution, if there is one and it is not a reset.
- **A state that is late, too large, malformed or beyond the bounds of the offset and the residual is `MISSING_STATE`,** and so is one that crashes the replay twice. `LOST` must be something that a worker cannot cause, since a lost random pick is dropped.
- The second replay of a mismatch should go to another auditor. `assign_audit` does not know the auditors apart.
- A round that rebases BatchNorm changes the model outside the aggregate. The simulator has no such round, so the check of the correction is untested across it.
