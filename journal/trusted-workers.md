# A run without auditors needs a statement of trust

## Problem

Without auditors, colluding workers cost 7 to 45 points (ACCURACY-7), and that was the default. [Several filters](bugs/accuracy-7-collusion.md) narrowed single attacks, and none closed the kind.

## No rule can keep both P5 and P6

Let f workers alone hold two classes, A and B, which together are a share s of the held-out set. In run 1 they are honest. In run 2 the true labels of A and B are exchanged, and the workers exchange them back and follow the protocol. Both runs then have the same shards as trained, so every message is the same, and any rule commits the same model.

Each sample of A or B is answered correctly in at most one of the runs. If synchronization reaches an accuracy of a on these classes, the model's two losses add up to at least s (2 a - 1). P6 allows 1 point in run 1, and with P5 3 points in run 2, whose fault-free run is run 1 with two names exchanged. So one promise fails once s (2 a - 1) exceeds 4 points, unless the rule gains the difference on other classes.

The missing fact is which labels are true. An auditor has it, because it reads the operator's copy of the shard. `test_one_set_of_messages_serves_an_honest_and_a_hostile_minority` evaluates one simulated model against both sets of labels.

## Options

| Option | Verdict |
|---|---|
| A warning | `check` had one, and the default stayed unsafe. |
| Auditors by default | `init` cannot know which hosts are trusted and can read the shards. |
| Treat `--rule mean` as the statement | A rule says how to average, and not whom the operator trusts. `byzantine_fraction = 0` does say it, and needs nothing more. |
| Refuse until the operator adds auditors or sets `run.trust_workers` | Chosen. |

The check applies to the first `init` of a file, whether from options, a template or by hand, so stored runs resume as before. `run` and `demo` start all workers on the operator's own machine, and need no statement.

A test of the fix found that a batch script with the new option could not resume an earlier release's run, whose file lacks it. The repeated `init` now ignores that difference.

## Cost

A command or template with ten or more workers and no auditors needs one more option. A run with fewer workers has f = 0, and can still grow past ten by an edit without the statement, since refusing that would also refuse stored runs.
