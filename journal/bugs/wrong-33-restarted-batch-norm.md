# WRONG-33: a restarted BatchNorm run diverges

Found by the testers of the operator's tools and of the worker.

## Symptom and cause

A resumed run with skewed labels failed as diverged. Its first step used the committed statistics alone, its offsets then
followed the steps (wrong-2-warm-start.md), and a large skew was taken for unfit buffers.

## Fix

Every step that measures the offsets is undone, and the limits for unfit buffers are ten times as wide after round 1.

## Test

`test_restarted_worker_keeps_the_committed_function_and_no_step_on_committed_statistics` in
tests/pytorch/test_batch_norm_properties.py.
