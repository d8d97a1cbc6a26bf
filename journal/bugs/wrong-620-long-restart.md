# WRONG-620: a slow restart suspended an honest worker

**Symptom.** A round can be picked during the two rounds after it. A worker that was preempted in that time, and stayed down for both state timeouts (about a minute), was suspended, and retired the second time. Each suspension also raised an alert, which clears the outer momentum and quarantines similar workers.

**Options.** They were judged by argument, and only the last was built. An attacker can be offline whenever it likes.

| Option | What an attacker gains |
|---|---|
| Every retry waits until the worker returns | It leaves when it hears of a pick, and no alert follows. The alert takes a late backdoor's success from 53% to 9% (simulated): see [taking-back.md](../taking-back.md). |
| Raise the alert, but forgive the missing state if it arrives late and matches | Any number of alerts, of about 18 rounds' progress each, by withholding honest rounds. |
| The same, with at most two alerts for each worker | It spends both early, and later leaves without one. |
| Do not pick a disconnected worker | It attacks, and disconnects for two rounds. |
| **The retry waits only for a worker that cannot know of the pick** | If it leaves for good without knowing, its last two rounds stay unaudited, as a run's last two do. |

**Fix.** The leader knows the missing fact: whether it has sent that worker anything since the pick. A randomly picked worker that had no pin and no other audit is *uninformed* until its next announcement or its next sealed contribution. Until then the retry waits.
The first timeout runs as before, so an attacker that contributes without a subscription gains no time. A returning worker has no weight until the retry matches, and keeps its state. If a spare takes the index first, the audit is void and raises no alert. A new leader drops the audit, as it drops all running ones.

**Measured on one machine,** with four workers, one auditor, and a worker that was killed twice and took 75 s to restart. On IID shards, both audits missed the first timeout and passed on its return, 22 rounds later.
On skewed shards, the same worker was suspended and then retired. Both audits had two rounds, as a suspect's do, so they were probably the case below; the leader does not log whether a pick was a pin.

## SECURITY-780: the wait also protected a pinned round

The outside check found this by reading, before a release. A worker sends an unusual update in round r + 1 and leaves, and round r happens to be picked at random.
Each audit of its pin then lacked its state and counted as lost, because the worker already had a deferred one. With synthetic sketches, the pin cost an auditor 14 timeouts and expired after about 70 rounds.
The worker could then return, pass the audit of round r, and keep its weight with no alert. A pin is predictable, so it now ends the wait. `tests/server/test_absent_suspects.py` has the test.

## WRONG-621: what stays open

A worker is still suspended if it stops after the order was sent and before its state has arrived, or while it is a suspect, since it can predict a pin. The order also counts as sent while a lost host's connection is still open. A worker that has lost its disk is suspended on its return.
An attacker that evades a replay sends the same messages in each case. `tests/server/test_audit_fairness.py` has the expected failure.
