# WRONG-88: steps that were assigned to an ArrayWorker were lost

**Found by** the tester of the worker API. With `worker.parameters = worker.parameters - step`, the run exported round 0's model. With
`worker.tensors[name] = ...`, a regression ended 0.38 from its optimum, against 0.16 with steps in place.

**Cause.** `parameters`, `start` and `correction` were plain attributes, so an assignment detached them from the arrays that the round uses.
[WRONG-25](wrong-25-worker-review.md) copied an assigned entry of `tensors` only in `finish_round`, which overwrote the round's drift corrections.

**Fix.** Every assignment copies at once, also one to `tensors` as a whole or through `update`. That alone would lose the steps of a script that assigns an array
and then modifies it, so `finish_round` refuses that. The first version watched only single entries; the retester of the servers lost steps through a whole dict and through `parameters`.

**Rejected.** Keeping a plain dict, and copying whenever `parameters` is read, misses a script that holds `parameters` in a variable.

**Cost.** An assignment to an entry makes two copies, and one is kept until the round ends. A reference to an entry sees later assignments. `tensors` is a subclass of `dict`.

**Test.** tests/pytorch/test_array_assignment.py.
