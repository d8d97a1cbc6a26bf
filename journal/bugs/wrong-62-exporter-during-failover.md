# WRONG-62: the exporter reported `no-leader` while rounds committed

**Found by** the tester of the operator's tools, and reproduced by pausing the leader's coordinator, replica and etcd member.

**Cause.** The leader was asked once, at the start of a reading that then waited 13 s for the paused host. A scrape got that answer until
the next reading had ended, 13 s later. Separately, the exporter's client raised IntegrityError for good once `resume` had replaced rounds that it had seen.

**Fix.** Without a leader, `status` and the exporter ask again after their probes. A silent replica delays the timings by 2 s again. After an
IntegrityError the exporter reads once more with a new client. `wait` still exits with 5 then, as every reader must at a fork; repeating it follows the new history.

**Tests.** `test_status_finds_the_leader_*` and `test_exporter_goes_on_*` in tests/inspection/test_overview.py.
