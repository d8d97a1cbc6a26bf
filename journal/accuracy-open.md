# The open accuracy bugs

`benchmarks/tests/test_accuracy_promises.py` has an expected failure for each. Only ACCURACY-8 has had an attempt since the testers listed them.
The worst losses are simulated on f832a16, unless a row says otherwise.

| Id | Trigger | Worst measured loss, in points | In the test |
|---|---|---|---|
| ACCURACY-7 | Colluding shifts within the limits | 7.5 on `long-tail` with the current rule; 17, and one collapse to 29%, on the unreleased commit 4564a81 | 4.4 |
| ACCURACY-8 | Attackers hold the largest shards | 75 with the current rule, if one has a fifth of the data and they start late ([attempts](accuracy-4-reversed-updates.md)) | 9.3 more than their absence |
| ACCURACY-9 | Alternating updates, or an attack in the last round | 15 to 30 in the middle of a run, and 6.4 at its end | They keep all of their weight |
| ACCURACY-10 | One or two classes per worker | 80 and 23; the current rule reaches about 25% and 77% | 18 |
| ACCURACY-11 | Short runs, small fleets, `cnn`, AdamW | 5.6, in the test | 5.6 |
| ACCURACY-12 | The first rounds after a warm start | 9.4; 11 at 40% of a run with BatchNorm | 9.3 |
| ACCURACY-13 | A class or a tensor on at most f workers | The whole class | 0% against 33%; the tensor has no weight |
| ACCURACY-14 | A backdoor | 96% of triggered inputs, in the test | 96% against 2% |
| ACCURACY-15 | RMSprop, Adagrad and Adamax under skew ([attempt](accuracy-15-adaptive-optimizers.md)); `batch_norm = "local"` | 2.7; 30 | A small gradient takes a full step, in tests/pytorch/test_second_moment.py |

The damping of ACCURACY-1 also lowers an `outer_rate` that is set too high. Seeds 0 to 3, 23 and 24 were used to tune the current rule, and 25 and 26 to report it.
