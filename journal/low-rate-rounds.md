# A round at a very low learning rate

## Problem

A cyclic schedule with one round at a rate of 1e-6 ended at 85% accuracy, where the same run without drift correction
reached 98%. The correction divides `u - d` by the round's learning rate, and a later round multiplies it by its own. That
is sound only for the part of `u - d` that is proportional to the rate. The aggregate `u` also holds the previous round's
quantization residuals, so a rate that falls by 10,000 and rises again multiplies them by 10,000. Any other change that
ignores the rate is amplified in the same way, such as a loop that clamps or normalizes its weights.

## Options

Simulated: the mixture task, 16 workers with stragglers, 100 rounds of 100 steps, seeds 1 to 3. "Dips" is the cosine with
every 20th round at 1e-5 of its rate. Final accuracy in percent; 0 means that the run diverged.

| Option | Cosine | Dips |
|---|---|---|
| No limit | 82.18, 81.61, 82.54 | 0, 0, 0 |
| A: divide by at least a tenth of the recent peak rate | 82.18, 81.61, 82.54 | 80.03, 79.37, 80.52 |
| B: scale the residual down when the rate falls by more than half | 82.18, 81.61, 82.54 | 82.17, 81.39, 82.42 |
| A and B (chosen) | 82.18, 81.61, 82.53 | 81.96, 81.50, 82.16 |

A was the first idea. It still passes the residual to the correction at ten times its size, and it does nothing for a
worker that restarts in the low round, which knows no peak. B removes the cause at the sender, so it protects every
receiver, and a group at a rate of zero sends exactly zero. But B does not cover changes that ignore the rate, so both are
built. The cyclic run now reaches 97.2% (measured on one machine).

The peak decays by `drift_decay` per round, so the correction is learned in full again after a lasting fall of the rate.
A cosine meets either limit only in its last four rounds (computed). Rates are scaled to H steps before they are compared,
so a partial round is no fall.

Not tried: subtracting the decoded upload instead of `d`. The other workers' residuals would remain in `u`.

## Left as it is

A protects a loop that changes its weights independently of the rate, but not in a warm-up, after a restart in a low round, or once the peak has decayed.
`Worker` therefore applies the same limit to [the schedule's later rates](bugs/wrong-1061-correction-in-a-warm-up.md). An `ArrayWorker` has no schedule, and gets only A and B.
