# ACCURACY-622 to SECURITY-627: what audits leave open

Each has a strict expected failure whose reason starts with its id. The linked entries have the options that were tried. [ACCURACY-622](accuracy-622-late-backdoor.md), [ACCURACY-623](accuracy-623-dominant-attacker.md) and [SECURITY-626](security-626-forged-preconditioner.md) have later attempts, and [ACCURACY-624](accuracy-624-new-class-after-warm-start.md) is fixed.

| Id | Bug | Why it is open | Entry |
|---|---|---|---|
| ACCURACY-622 | A late backdoor under suspicion succeeds in part, and can cost over two points if auditors read one site. | The rounds before the first verdict suffice to plant it. | [taking-back.md](../taking-back.md#the-backdoor), [reported-figures.md](../reported-figures.md#attacks) |
| ACCURACY-623 | A dominant attacker costs a short run over two points. | The run does not make up for the rounds without that shard. | [taking-back.md](../taking-back.md#a-dominant-shard) |
| WRONG-625 | A wrong shard on its only auditor convicts an honest worker, as does a script that replays wrongly only on a few workers. | Two equal replays that differ from the upload are also what a forgery gives. | [faulty-auditors.md](../faulty-auditors.md#open) |
| SECURITY-626 | A forged data cursor or optimizer state replays exactly. | Only the replay of the forging round shows it. | [forged-state.md](../forged-state.md#open) |
| SECURITY-627 | Attackers that hold all of an auditor's shards keep their weight. | They look like an unreachable auditor, or one with a wrong environment. | [worker-choices.md](../worker-choices.md#open) |
