# WRONG-1313: a slow uplink cost an honest worker its index

**Found** by a test of audits on real processes. At 1.2 Mbit/s, an update took 2 s and a state 41 s. The worker was suspended while its upload was running, and then retired.

**Cause.** The timeout assumed 5 MB/s, and a faster worker of the same site was the witness. Further picks of that worker shared its link.

| Option | Why not |
|---|---|
| Continue the retry from the received offset | It only doubles the limit. |
| Scale the timeout by the worker's measured uploads | An attacker slows its uploads too, so the limit is the same, with more code. |
| Refuse a slow worker at joining | It loses its index all the same. |
| No timeout while bytes arrive | An attacker never gets a verdict. |
| **Up to ten timeouts, for an upload that keeps that pace** | Chosen. |

An upload that has outlasted one timeout holds no slot, and shares no clock. A worker that has lost its weight for an overdue state gets no further random pick.

**Cost.** An attacker that trickles delays its suspension, and the alert, from 2 timeouts to 20. It has no weight in that time, as before, if a witness has overtaken it.

**Result.** The same worker passed its audits, and got no other verdict (one run). In that fleet of four, nearly every contribution is audited, so its states filled its link and it missed two rounds of three.

**What remains.** The honest worker has no weight from its third contribution after the request until its state has arrived, and below a tenth of the assumed rate it is still suspended. No fix exists. Take an honest worker on a slow link, and an attacker that sends a forged round's state at the same pace and stops at the last byte. Until that byte, every process has seen the same messages, so whatever weight the first keeps, the second keeps too.

**Tests.** `test_upload_outlasts_the_timeout_if_it_keeps_its_pace` in tests/auditor/test_slow_link.py. The expected failure is `test_worker_with_a_slow_uplink_keeps_its_weight` in tests/server/test_missing_states.py.
