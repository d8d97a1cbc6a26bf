# LOSS-12: records and acknowledgements that outlived the log or a disk

**Found by** a reader of the code. The tester of recovery did not reach it with signals. Three schedules produce it when the messages are delivered by a test.

| Schedule | Cause | Fix |
|---|---|---|
| A leader logs round r and is paused. The log is rolled back, and a new leader restores r - 1 on the replicas. The first leader's commit of r is then stored, although the log lacks it. | A replica checked only its first commit after an outage against the log, and the restored head passed that check. The check also accepted another record of the same round. | It checks every commit until the log has given it a new head, and compares the records. |
| A replica reads r from the log, and stores it after it has reported r - 1 to the etcd members that then roll back. | Catching up ignored the outage. | It discards a head of the log that it read before an outage was reported. |
| Replica A acknowledges r, loses its disk, and catches up from B before B has stored r. B then acknowledges, and the leader announces a round that one replica holds. | Only a majority that took over a second was checked again, and only against the log. | The leader collects a majority twice. Whoever loses a disk after the second acknowledgement finds r on its peers. No timer is left. |

**Two losses in one commit.** Two passes could be defeated by a lost disk in each: A acknowledges and is emptied before B stores r, and then B acknowledges
again and is emptied before A stores it. A test delivered that schedule, and the leader announced a round that one replica held. A replica now answers with
a random id of its process. The leader repeats the pass until a majority give the id that they gave in an earlier one. All of those held r when that pass
began, so the number of losses no longer matters.

**Cost.** One more round trip to the replicas per round, without an fsync, and another when a different majority answers the second pass first.

**Test.** tests/server/test_lost_acknowledgements.py.
