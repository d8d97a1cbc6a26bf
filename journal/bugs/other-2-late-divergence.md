# OTHER-2: NaN stays in the optimizer of a late worker

Found by the tester of the worker.

## Symptom and cause

The next round was lost too. Only a server's refusal reset the optimizer, and a late worker uploads nothing.

## Fix

A worker whose contribution was not included checks its model and its optimizer's state itself.

## Test

`test_worker_that_diverges_in_a_round_that_commits_without_it_resets_its_optimizer` in
tests/pytorch/test_final_and_late_models.py.
