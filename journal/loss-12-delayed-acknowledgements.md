# LOSS-12: records and acknowledgements that outlived the log or a disk

**Found by** a reader of the code. The tester of recovery did not reach it with signals. Three schedules produce it when the messages are delivered by a test.

| Schedule | Cause | Fix |
|---|---|---|
| A leader logs round r and is paused. The log is rolled back, and a new leader restores r - 1 on the replicas. The first leader's commit of r is then stored, although the log lacks it. | A replica checked only its first commit after an outage against the log, and the restored head passed that check. The check also accepted another record of the same round. | It checks every commit until the log has given it a new head, and compares the records. |
| A replica reads r from the log, and stores it after it has reported r - 1 to the etcd members that then roll back. | Catching up ignored the outage. | It discards a head of the log that it read before an outage was reported. |
| Replica A acknowledges r, loses its disk, and catches up from B before B has stored r. B then acknowledges, and the leader announces a round that one replica holds. | Only a majority that took over a second was checked again, and only against the log. | The leader collects a majority twice. Whoever loses a disk after the second acknowledgement finds r on its peers. No timer is left. |

**Cost.** One more round trip to the replicas per round, without an fsync.

**Limit.** Both passes could be defeated if a disk is lost in each of them while the emptied replica cannot read the log. The log would still have the round.

**Test.** tests/server/test_lost_acknowledgements.py.
