# WRONG-1020: a metric's margin followed the untrained model

**Found by** a test of the operator's commands. A model with a squared error of 101 passed against a baseline of 1.05.

**Cause.** The margin was 2% of the larger of round 0's value and the peak's, so that a loss near zero would not be rejected for noise. Round 0 had 10,250. The unit test asserted this: it passed 2 against a peak of 1.

**Fix.** Each comparison takes its margin from its own reference. What counts as noise near zero is a fact that only the user has, so `gate.absolute_margin` states it, and the rejection names that key.

**Cost.** A loss that varies by more than 2% between evaluations now needs a margin from the user.

**Test.** `tests/inspection/test_gate.py::test_margin_of_a_metric_follows_each_reference_and_not_round_0`.
