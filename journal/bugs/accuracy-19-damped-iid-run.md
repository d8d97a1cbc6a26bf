# ACCURACY-19: the damping slowed a stable IID run

**Found by** the tester of workers. Sixteen IID workers trained a linear model on features of unequal scales. It reached 72.5%, against 77.1% on f832a16.

**Cause.** The stiff directions converge within a round, so at an outer rate of 1.3 they oscillate, stably and harmlessly. The damping of ACCURACY-1 halved the rate for them, and the slow directions lost half of their gain.

**Fix.** With IID shards, all workers reverse the previous aggregate alike: the median reversal is about 15 times its median absolute deviation, against 1 to 4 with sorted classes.
Above 6, the rate falls only if the aggregate's squared norm exceeds twice the squared spread, and it recovers by 5% a round. The tester's case now gives 76.8% against 77.0%.

**Failed attempts.** A faster recovery while the aggregates make progress gave 74.9%. A recovery of 0.5 / round cost two classes per worker 5 points at round 200.

**What remains.** Skewed shards that would be stable are still damped: 20 workers with five classes each reach 76.0% in 100 rounds, and 78.1% without damping (simulated).

**The amplified noise is open.** If every direction converges within a round, the committed model has 1.15 times the noise of one update. A `UNIFORM_EXCESS_LIMIT` of 0.7 gives 0.99, which is no real gain.
One of 0.25 gives 0.56, but lowers the rate of a stable run to 27%, which is the original bug.
A rate of 1.1, with the momentum that keeps the gain, halves that noise in a quadratic model and is as fast there. It was not adopted, since it exceeds the allowed cost of 0.3 points.
Over three seeds of small simulations, it changed `mixture` by -0.1 points, `cnn` by 0.0, a short run by -0.4 and two classes per worker by -1.3.

**Test.** `test_stable_oscillation_of_all_workers_alike_keeps_the_rate`.
