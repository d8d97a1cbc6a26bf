# The promotion gate

**Problem.** A warm start on shifted labels went from 99.9% to 0.2% by the product's own evaluator, and `wait` exported it with exit code 0 and no warning.

Comparing the last evaluation with the best one is the easy part. Each row is a way in which that alone passes a bad model.

| Case | Answer |
|---|---|
| The evaluator starts late, and never sees the warm start's round 0. | It always evaluates round 0. |
| It is dead or slow while the model peaks, so 10%, 90%, 30% reads as a gain. | It goes back until no gap exceeds a tenth of the run, and the gate checks that with the same function. That is at most eleven more evaluations. |
| It has not reached the last round when the run ends. | The command waits, and rejects the model if no result comes. |
| It fails at its first line. | `--evaluator` creates `evaluations.jsonl` first, and the file's existence puts the gate in force. `gate.mode = "required"` covers an evaluator that is never started. |
| It runs on another machine than `wait`. | It creates that file on a majority of the replicas before it evaluates anything, and adds each result there. |
| It restarts with other data. | Each evaluation names its evaluator by its start time, and only one evaluator's values are compared. |
| The model never learned anything, so nothing fell. | The floor. |
| A cold start ends below the model in production. | `gate.baseline_model`, measured by the same evaluator on the same data. |
| The run is also overdue or degraded, and the pipeline accepts codes 7 and 8. | Code 9 takes precedence. An overdue run exports the first evaluated round after its deadline, so the verdict is always on the exported model. |
| The pipeline looks for `model.safetensors`, and ignores the exit code. | A rejected model has another name, and an earlier export of the run is removed. |
| The pipeline calls `export`, not `wait`. | `export` without `--round` applies the gate to a finished run. |
| Found by a tester: the baseline is changed after its measurement. | An evaluation names its baseline, and another name makes the verdict incomplete. A hash would revoke every verdict once the promoted model replaces the file. |
| Found by a tester: a copy of an archive has lost `evaluations.jsonl`. | `archive.json` has the number of evaluations, and `verify` and `export` check it. |

## Changes from the first, unreleased version

| First version | Why it changed |
|---|---|
| No floor | It passed an untrained model of 12%. |
| A rejected model stayed in `model.safetensors`, to match the hash in `summary.json` | A job that copies that file deploys it. The summary now names the file. |
| A restarted evaluator repeated its best evaluation, and kept its earlier values if the result was within 0.2% | That guessed whether the data were the same. Starting again costs at most eleven evaluations. |
| Heartbeats told whether the evaluator was alive, and an overdue run's newest evaluation stood for its head if it lagged by little | Three thresholds, for one timeout since the last result. A dead evaluator that the command did not start now costs ten minutes, and not 45 s. |
| Evaluations of earlier releases could reject a model | They lack round 0 and an evaluator's id, and stored runs must keep exporting. They are only displayed. |
| Custom metrics and loaders per site | Not ported. The evaluator has neither. |

Stopping the run at the first regression was rejected: a warm start at a high rate falls by several points and recovers. The demo has the gate off, since ruining a model is one of the things that it shows.

## The floor

No exact test tells a trained model from an untrained one, whose outputs correlate with the classes by chance. So the default is a threshold, and `min_accuracy` replaces it.
The share of 200 untrained MLPs that pass on Fashion-MNIST's test set, measured on one machine:

| Floor | 10 equal classes | 10 Zipf classes | 2 classes |
|---|--:|--:|--:|
| Accuracy 2 points above 1 / class count | 24% | 22% | 18% |
| Accuracy of twice that, or 10 points above it | 0 | 12% | 9% |
| The same for the mean over the classes (chosen) | 0 | 0 | 9% |

With two classes, one untrained network reached 89%, so no default can be safe there. A floor from the most frequent class's share was not taken: it rejects a useful model that trades accuracy for the recall of a rare class.

## False rejections

The single best of many evaluations is biased upward. The first version measured that on one machine, with three healthy runs of an MLP on Fashion-MNIST (3 workers, 1,900 rounds of 10 steps).
Each cell is the share of random held-out subsets, 100 per run, on which the gate rejects the final model. The rule was chosen on the same runs, with other subsets. It is unchanged, and was not measured again.

| Held-out samples | 100 | 200 | 500 | 1,000 | 2,000 |
|---|--:|--:|--:|--:|--:|
| Against the best evaluation | 78% | 57% | 12% | 0.7% | 0 |
| Against the best running median (chosen) | 6.7% | 1.7% | 0 | 0 | 0 |
| The same with every tenth round evaluated | 5.3% | 1.3% | 0 | 0 | 0 |
| The same with 4 points taken from the last round, which should be rejected | 97% | 99% | 100% | 100% | 100% |

The median hides a peak that is shorter than 21 evaluations and than 5% of the run. It smooths nothing in a run of ten rounds or fewer, or for an evaluator that measures only every tenth of the run; the first row then applies to those few evaluations.

**Tests.** `tests/inspection/test_gate.py` and `tests/cli/test_promotion_gate.py`.
