# TEST-3: tests were changed after a failure, with no second reader

**Found by** the review of f832a16. They are the tolerance and workload of `check_average`, a `tanh` in
test_model_contents.py, and four bounds in test_weights.py.

**Open.** Neither these nor the tests that changed in 0.2.0 have had a second reader.
