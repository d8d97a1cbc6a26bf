# Leads on the round's path that needed no change

The review of f832a16 read these from the code. Each was read again, and none was run.

| Lead | Finding |
|---|---|
| Preparation has no timeout after the exchange. | The leader waits for a majority of replicas, as P4 requires, and `status` quotes each replica's error. A lost or restarted aggregator abandons the attempt. What remains is a majority of replicas that are each cut off from their own site's aggregator, which the leader still reaches. The round then goes on when a link returns. |
| The RMS check exempts a model that starts at zero. | Any step is a tenfold rise from zero, so the check would fail every regression whose weights must exceed 10,000. NaN is still refused, and round 2 is checked. The guarantees now name the exemption. |
| An outage in a worker's first round inflates a later deadline. | The estimate is the lower median of the last three uploads, so only round 2 has the outage as its sole sample. If most workers share it, round 2 has at least half its time for steps, and round 3 waits longer for a worker that is missing. No result is wrong. |

The fixer of recovery read these on release 0.2.2, and ran neither.

| Lead | Finding |
|---|---|
| A change of the replicas that the commit log has decided still waits after its edit is reverted ([HANG-190](bugs/hang-190-reverted-replica-change.md)). | That round lacks its storage majority, so P4 requires the pause, and it may have been exposed, so P2 forbids replacing it. An empty replacement for the lost replica ends the wait. |
| A run that would have to skip over a tenth of its schedule per round skips nothing, and misses `finish_by`. | [The manual](../docs/commands.md#deadlines) promises that: the run keeps its schedule, exits with 7 and stays resumable. |
