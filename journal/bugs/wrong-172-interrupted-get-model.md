# WRONG-172: an interrupted `get_model` damaged the next call's model

**Found by** a tester's reading of the code, and reproduced by the fixer of the operator's tools.
Of 538 calls that each followed an interrupted one, 4 reported an intact archive as damaged. A write after the hash check would return wrong tensors;
only the test, which forces that order, showed this.

**Cause.** Cancelling a replay does not stop the thread that applies an aggregate, and the next replay reused its arrays.

**Fix.** After a replay that did not finish, the next one allocates a new state.

**Cost.** Two states are in memory until that thread ends.

**Test.** `test_thread_of_an_interrupted_get_model_does_not_change_a_later_model`.
