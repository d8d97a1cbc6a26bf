# WRONG-1042: a false update in the last round is never audited (open)

**Found** by a test of Byzantine workers on real processes. At a constant learning rate, one of ten workers cost up to 4.5 points with one update.

**Cause.** A round is picked only after the next has committed, and the final commit ends all audits. No later round repairs the damage.

**Attempt.** I bounded what the last K rounds can change: they have no momentum, and the k-th has the outer rate 1/k, so the final model is their running average. Simulated on `mixture` with 10 workers, 200 steps and seed 0. The attacker halves its update and adds one spread in a direction of ascent. K = 1 is today's schedule.

| K | 40 rounds, constant rate | Strike in round 40 | In 39 | In 37 | In 37 to 40 | No attack: 10 rounds, cosine | 20 rounds, cosine | 10 rounds, constant |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 1 | 75.5 | 72.5 | 73.8 | 75.1 | 71.3 | 54.5 | 69.0 | 58.6 |
| 4 | 75.9 | 75.2 | 75.0 | 74.6 | 71.8 | 51.7 | 68.4 | 55.0 |
| 8 | 75.6 | 75.4 | 75.3 | 75.1 | 74.1 | 39.9 | 66.6 | 43.5 |

K = 4 stops a single strike, but not four in a row, which no verdict would reach in time. K = 8 keeps P5 here, but costs fault-free short runs 2 to 15 points, which breaks P6. A K of a fifth of the rounds may do for runs of 40 rounds or more. It changes every audited run's result, and one seed of one task is too little for that.

Verifying the last rounds is exact, but takes N replays for each of them, with all workers kept running, and a way to seal a round again. It was not built.

**Test.** The expected failure `test_final_model_has_only_contributions_that_an_audit_could_cover` in `tests/server/test_audit_protocol.py`.
