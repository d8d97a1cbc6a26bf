# HANG-27: a 5 GiB model never got round 0

**Found by** the tester of dependencies. Each leader lost its lease while it read the initial model.

**Cause.** `safetensors.deserialize` copies every tensor while it holds the GIL, so the event loop could not renew the
lease.

**Fix.** The library only validates the open file, and the tensors are views of one buffer, which is read without the
GIL. Loading also needs half the memory. It has no cost.

**Test.** `test_loading_does_not_copy_the_tensors` in `tests/protocol/test_model_file.py`. It measures the copy, since a
model large enough to lose a lease is too large for the suite.
