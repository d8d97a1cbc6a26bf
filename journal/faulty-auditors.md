# Faulty auditors, and scripts that stop replaying

## The problem

"An honest worker is never convicted" held only while every auditor was right. The second replay went to another auditor if one was live, but any two mismatches convicted. Five cases broke the promise or the run.

| Case | Before | Now |
|---|---|---|
| The script differs from a later round on, or the only auditor is wrong about every shard | max(f, 1) + 1 convictions, with their spares spent; then a pause | A pause, and no conviction |
| One of two auditors is faulty | It accused one worker after another for the rest of the run. Each lost its weight for some rounds, and each accusation scaled all drift corrections down. | It gets no audits after its first refuted mismatch, until it restarts |
| The same while the other auditor is absent for 10 s | It confirmed its own mismatch | The worker waits without weight |
| Two auditors differ from the worker and from each other, as with a script that reads the host's name | A conviction | A suspension, as for a missing state |
| The only auditor has a wrong copy of one shard | The worker was convicted, and then every spare that took the index, since the pause counts distinct indices | The worker and one spare are convicted. The index then stays vacant. |

## The decision

Each answer is a stored fact or an exact comparison, and none has a threshold.

- **Equal digests.** A mismatch reports the hash of what the replay computed. The ledger stores the first, and the second must equal it. The hash leaves out the offset, since only the second task may know that the worker missed the next round.
  An auditor used to repeat each mismatch before it reported it. That is now redundant, so an attacker loses its weight after one replay instead of two, and a conviction takes two instead of four.
- **A witness.** An auditor gets a second replay only after it has matched another worker, in the accused round or a later one, since the accusation. A script that no longer replays gives no such match.
  This costs a conviction one more audit. The worker has had no weight since the first mismatch, so only its spare comes later.
- **A match is a proof.** No fault produces a worker's hashes by accident, so a match by a second auditor proves the first one faulty. That holds only if both replays began with the same round: a continued process can differ from a fresh one,
  and an attacker could otherwise look for a state that has its auditors disabled.
- **Accusations count toward the pause.** While they cause it, further mismatches are dropped, so the other workers remain as witnesses. A repaired auditor then clears the accused ones, and the run continues with no pardon.

## What lost

| Option | Why not |
|---|---|
| Run the second replay at once, and hold its result until a witness comes | After the operator repairs a shard, the first match would confirm a stale mismatch. |
| A witness of exactly the same round | It would also cover a script that differs in single rounds. But in a small fleet the others have deleted that state by then. |
| Disable the auditor only for the refuted worker | Bad hardware would accuse each of 256 workers once. |
| Excuse a worker that says that its batch was another | Flipped labels say the same. Such a worker would be retired instead of convicted, and its spare likewise. |
| Pause at the second conviction of one index | An attacker with a spare could pause the run, and only its pardon would resume it. |

## Open

- With one auditor for a shard, that auditor's copy is the truth. No protocol can do better without a second source.
- A script that differs only on a few workers, or only in single rounds, has witnesses, and both auditors compute the same. It convicts until the pause. So does a script that the operator edits while audits of earlier rounds are pending.
- An auditor that reads no other worker convicts without a witness, or a site of attackers would never be replaced.
