# WRONG-19: single workers decided the exit code and the sync time

**Found by** the tester of hostile input. A good run exited with 8 after one false step count, or when the one worker of
a site sent NaN. One late report made the sync time negative.

**Cause.** The planned steps and the time of the last step were maxima of workers' claims. A site counted as absent
although its workers were there and were refused.

**Fix.** The planned steps are round 1's median. A claimed last step counts as no later than the seal. Sites whose
workers all sent invalid contributions only warn, if they have at most f workers together. A site that is silent or
always late still degrades the run, as promised. It has no cost.

**Rejected.** The (f + 1)-th latest claim would change the documented meaning of the sync time in honest runs. A worker
can still shorten it by the time between the true last step and the seal.

**Tests.** `tests/inspection/test_run_statistics.py` and `tests/server/test_fleet.py`, marked with the id.
