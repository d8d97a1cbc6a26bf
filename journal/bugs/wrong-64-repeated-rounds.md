# WRONG-64: repeated rounds shorten the last ones

Found by the retester of training.

The fix of HANG-61 counted every step of the loop, so each round that was repeated after NaN cut one of the last rounds to a step, which the worker
reported as a full round. Now only the steps that round 1 undoes count. A shortened round reports its real count, or `min_local_steps` if that is
higher, since the servers would refuse it. `test_repeated_rounds_do_not_shorten_the_last_one` in tests/pytorch/test_batch_norm_properties.py shows it.
