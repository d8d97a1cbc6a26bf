# HANG-120: a decay toward the initial weights was refused

**Found by** a review of the code, and reproduced by the fixer of training. A loop that calls `parameter.lerp_(initial, 0.01 * rate)` after each step (L2-SP)
exited with 2, because it "moved the weights 0% of the way back to an earlier copy". So did a decay toward the round's start (FedProx). Release 0.1.0 refused L2-SP too.

**Cause.** The watch for Lookahead refused any interpolation toward earlier weights, however small.

**Fix.** It accepts up to 5% of the way, which is the limit that the probe of an optimizer already had. Lookahead moves 20 to 50%.

**Test.** `test_loop_may_decay_the_weights_toward_an_anchor` in tests/pytorch/test_weight_copies.py.
