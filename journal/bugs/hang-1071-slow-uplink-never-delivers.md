# HANG-1071: a worker with a slow uplink missed every round after a restart

**Found by** a test of the round's data path at its limits. One of 12 workers needed 1.1 s of a 5 s round for its upload. After one restart it was in 0 of 40 rounds.

**Cause.** A new process reserves no time for its upload, so the commit cancelled it. The time up to the cancellation then counted as the upload's duration, so every sample was too short.
After two misses the leader stops waiting, and seals before the deadline at which the worker aimed. The one long sample of every 16th round lost the median of three.

**Options.**

| Option | Result |
|---|---|
| Extrapolate from the acknowledged bytes alone | A model with one slice has none acknowledged until it is complete. |
| Double the reserve after each miss | It starts at 0, and grows without a reason when the steps, not the upload, were late. |
| Twice the cancelled upload's time, without a bound | A worker that was paused during its upload would lose half of the next round. |
| The time divided by the acknowledged fraction, at most doubled; and at most twice the old reserve plus a tenth of the round (chosen) | Back after two misses. |

**Fix.** That estimate replaces the earlier samples, and the next complete upload corrects it. After two misses, a worker aims one grace period before the time at which the previous round was sealed.
Two more triggers had the same result, and were found by reading the code:

- An upload that needs over half of a round was never delivered, since the steps always got half. That limit is now lifted by a miss, for as long as the upload needs it.
- A step that is longer than the grace period could begin just before the stop and end after the seal. Such a step is no longer begun.

The worker of the first case is now in 38 of 40 rounds (one machine).

**Cost.** A miss for any other reason, such as a pause, can take up to a tenth of the next round's steps from that worker.

**Tests.** In `tests/server/test_staggered_stops.py`: `test_worker_with_a_slow_uplink_returns_and_stays` and the four after it. `test_cancelled_upload_reports_its_acknowledged_bytes` in `tests/server/test_uploader.py`.
