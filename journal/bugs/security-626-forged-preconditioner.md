# SECURITY-626: a forged preconditioner replayed exactly for 16 rounds

**Found** by giving the simulator this attack. The preconditioner's bases are carried state, measured every 4 to 16 rounds. An auditor checks only that they are orthonormal and enlarge no gradient.

**How it showed.** An attacker hands over factors of 1, which drops its preconditioner, or bases that block the strongest directions of the mean update. It forges one round in 16, and the other 15 replay exactly. The probe denies it a higher allowance, but its baseline follows the bias without an audit.

Points lost, simulated on seeds 0 and 1 with 200 rounds. `long-tail` has 64 workers and 2 auditors, and `cnn` has 40 and 1.

| Attack | `long-tail` | After the fix | `cnn` | After the fix |
|---|--:|--:|--:|--:|
| Dropped, from 70% | 2.2, 2.0 | 0.6, 0.5 | 2.1, 3.0 | 0.4, 0.4 |
| Dropped, from 30% | **10.1, 13.5** | 0.2, 0.2 | **6.2, 9.0** | 0.3, 0.5 |
| Blocking, from 70% | 2.1, 1.3 | | 2.3, 3.1 | |
| A tenth of its effect removed, from 70% | 0.2, 0.5 | | 0.0, 0.2 | |

**I had guessed that it was harmless,** since it can only shrink a gradient. It shrinks relative to no preconditioner, and the learning rate suits one.

## Options

| Option | Why not |
|---|---|
| The auditor measures the bases again | It needs a model that is up to 17 rounds old. A script that changes its forward pass by epoch would give other bases then, and honest workers would fail. |
| No carried bases: measure in every round | It puts the measurement on the critical path of every round. |
| Bound the state by the replayed gradients | The bases are already bounded, and the attack uses a legal value. For an optimizer it needs a threshold, and the probe already measures the state's effect. Not built. |
| **Compare the workers' bases** | |

**Fix.** Honest workers have the same bases. Each claim has the digest of the bases that its round used, and a replay checks it. If a worker changes to a digest that at most f contributions have, the leader pins that round and the previous one.
One of the two produced the bases, so the usual replays convict. An odd digest alone costs an honest worker nothing but an audit.

**My first version shared the worker's one pin.** A review on real processes showed that a reset, which gives a rare digest, then displaced the pin of a false round: three of four strikes escaped. The two kinds of pin are now apart, and a secret draw decides between two of this kind.

**Cost.** One hash of the bases in each audited round, and one audit after an honest reset.

**What remains.** If the script gives every worker other bases, none stands out. The data's position and the optimizer's state are as in [forged-state.md](../forged-state.md#open).
The position only selects among the batches of an honest shard. An exact check of it would fail honest workers whose loaders change their length, so it was not built.

**Tests.** `test_forgers_of_a_preconditioner_are_convicted_before_they_must_forge_again`, `test_round_before_a_preconditioner_that_the_fleet_does_not_share_is_pinned` and `test_worker_cannot_claim_the_fleets_digest_for_a_forged_preconditioner`.
