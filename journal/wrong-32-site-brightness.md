# WRONG-32: BatchNorm diverges when shards differ in brightness (open)

Found by the tester of the worker.

## Symptom and cause

An MLP on three shards whose inputs are shifted by three deviations diverges in round 3, when the offsets first apply. Plain
PyTorch reaches 99.7%. The likely cause is that the committed variance lacks the variance between workers.

## Failed attempts

Enlarging the contributed deviation until a worker's mean offset is at most 1.5: both of two seeds still diverged in round 3.
Also giving the batch statistics the whole weight in layers with large offsets: one seed diverged in round 3, and the other
run did not finish in time. Both act only once offsets exist; pooling the variance before they apply was not tried.

## Test

An expected failure in tests/pytorch/test_open_bugs.py shows it. It checks the committed variance, not the divergence.
