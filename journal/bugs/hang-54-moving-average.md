# HANG-54: a moving average of BatchNorm buffers is refused

Found by the tester of the worker.

The check of WRONG-7 took any change of an uncalled layer's `running_mean` for a traced forward pass, also a loop's update of a
moving average before `optimizer.step()`. It now skips a BatchNorm layer without gradients if other layers reached the worker. A
traced call of a frozen layer in such a model is therefore not detected. `test_moving_average_may_be_updated_before_the_step` in
tests/pytorch/test_batch_norm_properties.py shows it.
