# WRONG-7: BatchNorm silently trains on local statistics

Found by the tester of the worker.

## Symptom and cause

An fx-traced model and a scripted alias ended at 35% against 99.8%. Their calls never reached the worker, and the check knew
only one kind of graph.

## Fix

Every scripted module that shares the model's buffers is redirected. At each round's first step, a layer is refused if the
forward pass changed its running mean without the worker. The check precedes the loop's own writes, such as a moving
average's. A module of the script's own that is no BatchNorm subclass is left alone.

## Cost

One copy of the running means and one device synchronization per round.

## Test

`test_alias_trains_like_the_original` and `test_graph_that_bypasses_the_worker_is_refused_by_its_first_step` in
tests/pytorch/test_batch_norm_properties.py.
