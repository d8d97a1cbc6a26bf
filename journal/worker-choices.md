# What a worker can still choose

A reader who had not written the audits went through every field that a worker sends, and every decision that depends on its timing. "Real" means real worker and auditor processes on one machine; "mock" means real servers with mock workers.
[audit-attacks.md](audit-attacks.md) has the simulated attacks on the rule, and [real-audits.md](real-audits.md) the real ones.

## Holes that were closed

| Choice | Harm | Evidence | Answer |
|---|---|---|---|
| An integer of over 64 bits in the header | One worker stopped any run | Mock: no commit | [HANG-360](bugs/hang-360-large-integer-in-a-header.md) |
| The environment of another site's auditor, or one that an auditor had before an upgrade | It was sealed, and no auditor could replay it. Only the hold remained. | Real, two sites with other thread counts: an attacker had weight in 22 of 30 rounds, and got none of 97 audits. Now it has weight in none. | A claim must be that of a current auditor of the worker's own site. |
| To withhold the one state that follows a forgery | It lost one of its two lives, and went on from the forged state, whose rounds all pass | Real, `cnn`, 20 workers: two attackers were suspended once, passed every later audit, and cost 0.5 points | A missing state forces a reset. |
| A wrong correction, on purpose | The verdict voided all of its other audits, so it could strike while it delayed that verdict. Without spares it had any number of lives. | Reading | The verdict keeps the pins, and the second one is final. |
| To answer a request with silence | It kept its weight for two timeouts and an audit: 230 s, or 18 rounds, for a state of 400 MB (computed) | Mock | It has no weight from the first timeout, if the auditor has received a later audit's state meanwhile. |
| A state that refers to one array many times | Each reference was a copy: 1 MB of JSON and an array of 100 MB ask for 2 TB (computed) | Real replay: 1,000 references loaded | Each array is decoded once, and the JSON is limited to 32 MiB. |
| A state that makes the replay endless | Four timeouts of an auditor's slot for each life: 50 rounds at 13 s (computed) | Real replay | A timeout is not repeated within one audit, which halves that. |
| A state that makes two replays differ | The audit was `lost`, which never counts. No such state was found. | Reading | Two different digests count as a missing state. |

Nothing from a worker is executed. A state is a safetensors file with a limit on its size, its JSON selects only among containers and dtypes, and it is opened only by a replay process with a timeout. Only the audited host can send it.

## Choices that give nothing

| Choice | Why |
|---|---|
| The update, the buffers, the rates, the step and batch counts, the clipped steps, the schedule's digest, the BatchNorm report | A replay compares them. |
| Sketches and norms | Aggregators compute them from the bytes. |
| Other bytes for another aggregator, a retry or a second attempt | The hash and the sketch are those of the receipt whose token is summed. All slices must have one header. |
| The shard's size | It is the operator's. Class counts are computed by the script, and so by the replay. |
| The gain factor, `local_steps`, `worker_count` | The leader or the auditor replaces a value that no honest worker can have, and the replay then fails. In the round of an edit, the correction's check remains. |
| The digests of the draws and of the first batch | A false one turns a conviction into a missing state, which withholding does too. |
| Durations, metrics, class lists, calibration reports | They are medians or votes, which f workers cannot decide. |
| A forged offset or residual | They are bounded, and act in the next round only, since the pull is 0.9. That round's audit includes the forging round. |
| A forged correction, rate or peak rate | Every audit checks the correction against the uploads. |
| Pieces that it relays to its peers | They check each against an aggregator's hash before they use it, so it cannot make their rounds differ. |

## Open

| Choice | Harm | Why it stays |
|---|---|---|
| State that never decays or decays slowly: Adam's second moments, `amsgrad`, a tensor's dtype, the scaler's options, BatchNorm's anchors, window and roles | It is forged once, with the risk of one pick, and later rounds replay. It can distort or mask the worker's own gradients, but cannot choose a direction. The anchors cost 0.5 points, which is within the noise. | The fields are the optimizer's own, so no list of checks is complete. A probe that explains almost none of a bias orders a reset. A smaller bias, or one in a small tensor, stays. |
| The data cursor | One choice among the shard's own orders for each forgery, which the next audit of that round convicts. With `create_batches`, it can stay in another phase of a curriculum. | An exact check needs the whole history of batch counts and epoch shifts since the last reset, for a gain like that of choosing its step count. |
| The unit of an inferred scheduler, at a reset | Epochs in place of rounds give it another learning rate. The clip and the hold apply. | Only the worker acts on being outvoted. |
| A state that is slow to load or to replay, and passes | Its audits take up to ten times as long | The timeout must allow for a loaded auditor. |
| Large states that arrive slowly | About 20 stalled audits per auditor, each with up to 1.6 GB on its disk for ResNet-50 (computed) | A limit on stalled audits would let attackers block the auditor. A full disk loses audits, and degrades the run. |
| The last two rounds, and those whose verdict would come after the end; calibration rounds; rounds before a `resume` | Only the clip and the hold apply | No later record could undo them. |
| An unknown environment or withheld states, from all workers that an auditor reads | They keep their weight, and the run ends as degraded | It looks exactly like a fault of that auditor. It needs a site of at most f workers. |
| Absence, resets and few steps | See the real runs | No replay objects to them, so spares do. |

**Wrong guesses.** The forged offset looked like the way past the probe, which keeps it, until I read the pull. BatchNorm's anchors looked like a lasting handle on the update, but they reach only the buffers, which get a median.
Clearing the state every K rounds looked like a general answer, but an attacker forges again after each, and survives 33 such periods on average.
