# WRONG-243: `convert_sync_batchnorm` inside the loop left layers tied to the worker

**Found by** the fixer of training, from a lead. After the run, the new layers still trained on the last round's coefficients and never updated their buffers.
A conversion in evaluation mode was refused as a traced graph.

**Cause.** The conversion registered the worker's alias of `running_mean` as the new layer's buffer, and the worker looked for new layers only before its first round.

**Fix.** It looks before every round, and replaces a registered alias by its buffer when a redirection ends.

**Cost.** Layers that are converted in evaluation mode train as plain BatchNorm for the rest of that round, or are refused if the round has had no step.

**Test.** `test_layers_that_are_converted_inside_the_loop_are_ordinary_after_the_run` in tests/pytorch/test_batch_norm_properties.py.
