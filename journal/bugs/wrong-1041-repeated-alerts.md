# WRONG-1041: attackers that failed audits on purpose cost three points

**Found** by a test of Byzantine workers on real processes. Four of 40 workers raised 16 alerts in 60 rounds, and none was convicted.

**Cause.** A mismatch raised an alert, the missing state of its second replay raised another, and the worker then had a second life.

**Fix.** A worker that has had no weight since its last failure raises no alert. One that withholds the state for its second replay is retired. This attack now raises one alert for each attacker, in place of four. Its accuracy on real processes was not measured again.

**Rejected, by argument.** Scaling the alert by the failed worker's weight would end the defense against backdoors, in which one small worker's failure takes back the work of all attackers: see [taking-back.md](../taking-back.md).

**What remains.** A worker that regains its weight between failures can raise up to four alerts: two wrong corrections, one missing state and a last failure. It must first wait for a pass and for the end of its quarantine. That was not measured.

**Tests.** Two tests of alerts in `tests/algorithm/test_audit_verdicts.py`.
