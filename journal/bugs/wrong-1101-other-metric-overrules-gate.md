# WRONG-1101: a look at a rejected run made the gate pass it

**Found by** a test of the Python interface. After a rejection, someone printed each round's weight norm with `evaluate_commits(..., metrics=...)`, and `export` then wrote the collapsed model with exit code 0.

**Cause.** The newest complete evaluator decided, whatever it measured.

**Fix.** An evaluator supersedes only those whose first metric has the same name, and a rejection under any metric stands. Letting the first evaluator's metric decide would fail if the look came first.

**Cost.** A look at a value that worsens, by its stated direction, rejects a good model, as it did before. `export --round` overrules that.

**Test.** `tests/inspection/test_gate.py::test_evaluator_with_another_metric_does_not_supersede_a_rejection`.

**What the fix broke.** A test of it found two faults. The oldest metric chose the best round, which was the untrained one; now metrics that disagree give no best round. And a series without an accuracy kept asking for one after a corrected evaluator had measured it; with `gate.min_accuracy`, it now yields to one that has it.
