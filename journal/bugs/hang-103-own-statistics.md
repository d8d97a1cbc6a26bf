# HANG-103: a BatchNorm subclass with its own statistics was refused

**Found by** the tester of the worker, as a regression from WRONG-7. A subclass whose `forward` updates `running_mean` itself, as masked BatchNorm does,
was refused as "traced or exported". Release 0.1.0 trained it.

**Cause.** The check refused any change of a running mean that had not passed through the worker.

**Fix.** A layer with its own `forward` that has computed with its running mean is left alone, as a module that is no subclass always was. A traced graph
uses the buffer directly, and is still refused. A subclass that assigns a new tensor now reads that one; it used to read the round's first value at every step.

Taking a slice does not count as computing: the retester's slimmable network then silently ended at 73% against 90%, so it stays refused.

**Cost.** Such a layer gets no correction for skew. Under `torch.compile` its use is not recorded, and the refusal names that cause.

**Test.** `test_subclass_that_computes_its_own_statistics_keeps_them` in tests/pytorch/test_batch_norm_properties.py.
