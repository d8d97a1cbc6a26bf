# ACCURACY-622: a late backdoor cost a CNN 4.2 points if auditors read one site

The loss of accuracy is fixed in large fleets. The backdoor itself still succeeds in small ones.

**Found** by the simulated runs behind the manual's figures. Every figure here is simulated on tuning seeds: `cnn`, 128 workers, 1,500 x 30, with one auditor for the site of the 12 attackers. They start at 90%, stay under suspicion and withhold their states. The clean runs end at 84.0 and 84.9.

**Cause.** I had blamed the auditors' throughput alone. A trace showed a feedback loop. A failed audit shrinks every drift correction, so each honest worker's own bias returns as a change. Scores and resemblances are relative to the median change, so the attackers leave the quarantine and raise their shift from 0.2 to over 1 spread at the same score.
Auditors that read all sites remove the attackers before that matters.

| Option | Seed 0 | Seed 1 | Backdoor's success, seed 1; clean 3 |
|---|--:|--:|--:|
| No change | 83.8 | **78.6** | 44 |
| Baselines and allowances stand still during an alert | | 78.7 | 32 |
| The last tenth of the schedule is repeated | | 83.3 | 4 |
| The site's unverified workers are quarantined after two failures | | 83.6 | 6 |
| The same after one failure | 83.3 | 84.2 | 5 |
| The corrections shrink half as much | 84.0 | 69.9 | 96 |
| They shrink at most once in 30 rounds | 84.0 | 71.3 | 93 |
| They do not shrink | 84.0 | 84.8 | 4 |
| **They do not shrink, and the site is quarantined** | 83.7 | 84.6 | 4 |

With the attackers in all sites, the quarantine alone ended at 82.5 on seed 0, and the chosen pair at 83.6. Repeating the schedule also takes more steps than a script's epochs have, so it was not built.

**Fix.** If some auditor reads only one site, a failure shrinks no corrections. In the last 30% of the schedule, it also quarantines the unverified workers of the site with the most recent failures, as far as the quorum allows.
The quarantine costs 0.3 here. It stays because the outcome has two modes, and it is the only option that held after the loop had begun.

With auditors that read all sites, the corrections still shrink. At 64 workers that halves a backdoor's success: 16 and 28 against 33 and 54 on `long-tail`, and 4 and 8 against 8 and 20 on `mixture`.

**Cost.** With one-site auditors and a crash per worker in 100 rounds, the quarantine cost 0.2 points (40 workers, 100 x 40, three seeds, `mixture` and `site-class`).

**What remains.** In a small fleet, the rounds before the first verdict plant the backdoor. From 70% of 200 rounds, it reached 57% and cost 2.6 and 3.4 points on `cnn` with 40 workers and one auditor. On `long-tail` with 40 workers, one auditor and 100 x 40, it reached 74 to 90% against a clean 8%.

**Tests.** `test_late_failure_quarantines_a_site_with_its_own_auditors_until_each_worker_passes` and `test_failed_audit_shrinks_every_correction_for_two_rounds_if_auditors_read_all_sites`. The expected failure is `test_late_backdoor_with_withheld_states_gains_at_most_five_points`.
