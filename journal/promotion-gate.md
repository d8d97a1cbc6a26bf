# The promotion gate

A night with shifted labels went from 90.2% to 0.7% by the product's own evaluator, and was exported with exit code 0. The same
night on Fashion-MNIST (measured on one machine: 88.78% to 0.44%) now warns after round 2, ends with code 9 and writes round 0 as `best.safetensors`.

Comparing the last evaluation with the best one is the easy part. Each row below is a way in which that alone passes a bad model.

| Case | Answer |
|---|---|
| The evaluator starts late, and never sees the warm start's round 0. | It always evaluates round 0. |
| It is dead or slow while the model peaks, so 10%, 90%, 30% reads as a gain. | It goes back until no gap exceeds a tenth of the run, and the gate checks that with the same function. That is at most ten more evaluations, so a slow evaluator still catches up. |
| It has not reached the last round when the run ends. | The command waits, and then rejects the model. |
| It fails at its first line. | `--evaluator` creates `evaluations.jsonl` first, and the file's existence puts the gate in force. `gate.mode = "required"` covers an evaluator that is never started. |
| Lower is better. | `lower_is_better` has no default. |
| The metric is of the order of 1e-4, so an absolute margin of 0.02 never trips. | Only accuracy has an absolute default. Other metrics get a part of the best value. |
| The metric is NaN, and every comparison is false. | It is stored as null, and counts as the worst value. |
| The evaluator restarts with other data, so old and new values cannot be compared. | It repeats its best evaluation, and starts a new generation if the result differs by 0.2%. |
| The run is also overdue or degraded, and the pipeline accepts codes 7 and 8. | Code 9 takes precedence. |
| The pipeline calls `export`, not `wait`. | `export` of the newest round applies the gate. |
| The run is overdue, and its evaluator died early. | Code 9 too. The first version gave 7. |
| A retention has deleted the best round, or one to go back to. | It is read from the archive. |

## Options that were not taken

| Option | Why not |
|---|---|
| Withhold `model.safetensors`, or write the best round to it | The file would no longer match the hash in `summary.json` and in the last record. The best round was also selected on the held-out data, which the operator should decide on. |
| Stop the run at the first regression | A warm start at a high learning rate falls by several points and recovers. |
| Compare each site with its own best round | An untrained model that always predicts one class scores well on the site that holds mostly that class. Sites are compared only with models that are as good overall. |
| A separate marker file for a started evaluator | Tried first. An archive did not copy it, so `export` from the archive passed. |
| Keep the evaluations only beside the cluster file | The first version. `wait` on another host then found no evaluator, and passed any model. The replicas now have a copy. |
| Merge the replicas' copy with a local file | Two hosts may measure the same metric on different data. A local file takes precedence. |

## False rejections

The first version compared the last evaluation with the single best one, which is biased upward. Three healthy runs measured that on one machine:
an MLP on Fashion-MNIST, 3 workers, 1,900 rounds of 10 steps, with a cosine rate, a constant rate and a warm start. Each cell is the share of
random held-out subsets, 100 per run, on which the gate rejects the final model. The rule was chosen on the same runs, with other subsets.

| Held-out samples | 100 | 200 | 500 | 1,000 | 2,000 |
|---|--:|--:|--:|--:|--:|
| Accuracy, against the best evaluation | 78% | 57% | 12% | 0.7% | 0 |
| Accuracy, against the best running median | 6.7% | 1.7% | 0 | 0 | 0 |
| The same with every tenth round evaluated | 5.3% | 1.3% | 0 | 0 | 0 |
| The same with 4 points taken from the last round, which should be rejected | 97% | 99% | 100% | 100% | 100% |
| Loss, against the best evaluation, margin 2% | 99% | 100% | 93% | 92% | 85% |
| Loss, against the best running median, margin 5% | 42% | 18% | 4.5% | 1% | 0 |

The loss rows leave out the warm start, whose held-out loss really rose by 8% while its accuracy improved. The median alone, with the margin of 2%, still
rejected 11 to 13% on the loss of 1,000 samples. Widening the margin to two binomial standard errors, without the median, left 3 to 19% at 200 samples,
and works only for accuracy. The cost of the median is that a peak shorter than 21 evaluations and than 5% of the run is not seen.

Two more good models were rejected. `archive --follow` copied the evaluations before the last one existed, and `export` did not wait for it; both now
wait for a running evaluator. And release 0.1.0 never evaluated round 0, so its series are judged for regressions but not for gaps.

`status` checks only the last 20 rounds' evaluations against the run's hashes, because
reading every record is too slow for it; the verdict at the end checks all.
