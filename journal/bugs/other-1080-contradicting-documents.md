# OTHER-1080: the documents contradicted each other, and omitted known bugs

**Found by** a review that listed every promise of release 0.5.0's manual. It found 16 contradictions, and 31 bugs that only the journal had.

**Cause.** Facts stood in several pages, and a change rewrote only one of them.

**Fix.** The README's known issues name each open loss, leak and wrong result, and docs/known-issues.md has the rest. Of the contradictions, nine went when the manual was shortened and each figure got one place. The other seven were sentences that omitted a case:

| Sentence | What it says now |
|---|---|
| Staggered stops cost up to 6% of the steps, or 12% | The first is the mean, and the second one worker's limit. |
| A worker that passes its audit keeps its weight | A quarantine runs on. |
| Every connection uses mutual TLS | A worker does not check its relay's certificate, since it checks the bytes. |
| `resume` is the one exception to P1 and P2 | That is the promise, and LOSS-5 is a bug against it. |
| Training resumes by itself | It does once the quorum or the majority is back; hosts that never return need the operator. |
| Attackers cost 7 points on equal shards | The figure is from `cnn`, whose shards are unequal, so the condition is gone. |
| `max_shard_weight` belongs to one rule | The settings' table names `spectral`. |

**Test.** None compares sentences. The tests of the documents check their links, commands and options.
