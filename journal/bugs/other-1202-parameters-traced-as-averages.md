# OTHER-1202: the model's own vectors were traced as moving averages

**Found** by the full-size benchmark on separate machines. Encoding an update seemed to take 0.63 s in place of 0.1, and the next step began 0.54 s after the verified model in place of 0.12. The idle time was worse than that of release 0.5.0.

**Cause.** A vector of the script can be a flat average of a smaller module. The search excluded the model's own tensors by address, but a BatchNorm weight of 256 values is also a flat vector for a layer of 128, and its second half has another address.
ResNet-50 gave 396 such candidates, which no step could decide, and tracing them took 22 ms a batch under the profiler.

My first guess was [the deeper search](wrong-460-average-missed-or-reset.md), and undoing that would have restored the benchmark. But it had only reached the benchmark's *list* of optimizers. Release 0.7.0 has the same fault for any script with a plain variable `optimizer`.

**Fix.** A variable whose own address is excluded is no candidate. It costs nothing.

**Test.** `test_parameter_is_no_flat_copy_of_a_smaller_layer` in `tests/pytorch/test_average_recognition.py`, which fails on release 0.7.0.
