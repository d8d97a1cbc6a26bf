# What a script writes to its module between rounds

This ends [WRONG-1052](bugs/wrong-1052-discarded-changes.md). The code is `worker/torch/module_changes.py`.

## The problem

Between epochs the module holds the commit, and the next round loaded its start over it. A buffer that a script assigned there was lost without a word, and BatchNorm layers stayed redirected, so `update_bn` left 0 and 1.

## The decision

The worker compares every tensor when the pause ends, and around `on_round_start`. Before round 1 it also compares the buffers with their values at `Worker()`.

| What changed | Without audits | In an audited run |
|---|---|---|
| A buffer | The round starts with it, and the commit has the workers' median. | Refused by name. |
| A BatchNorm statistic | The same. A layer that trains then replaces it, as in plain PyTorch. | Reloaded if the layer is in training mode, and otherwise refused. |
| A parameter, by up to 5% of its norm | The difference joins the update. | Refused, unless it is within the rounding of bfloat16. |
| A parameter, by more | Refused by name. | Refused by name. |
| A frozen parameter | Refused, unless it is within the rounding of bfloat16. | The same. |

A change applies again if its round is repeated or was a calibration round. A process that starts within an epoch repeats the code at the epoch's top, whose changes the commit already has, so that one pause is not compared.
The fleet's statistics are read before the changes are applied, since under label skew one worker's `update_bn` describes only its own classes.

## Options

None of these was measured; they were judged by the scripts that each would break.

| Option | Verdict |
|---|---|
| Refuse every change of a parameter | Validation changes weights in ordinary models: `nn.Embedding(max_norm=...)`, constraints in `forward`, a conversion to half precision and back, and LoRA's merging. Those scripts gave right results. |
| Keep every change | An update passes through the outer momentum, which repeats it up to 20 times, and through 4-bit rounding. A pruned or replaced tensor would end far from its new value. |
| Keep a large change if the run has no outer momentum | A trial on two workers would pass, and the fleet's run be refused. |
| Keep changes in an audited run | A replay runs the code at an epoch's top in any round, and may skip validation. An honest worker would be convicted. |

The limit of 5% is a threshold, because no exact test tells a constraint from a replacement. Both sides of it are safe: a change is either trained on or refused.

## Cost

A step costs nothing more. Each epoch's start compares all tensors once and redirects the layers again. With `on_round_start`, each round does that, and holds a copy of the model during the hook.
