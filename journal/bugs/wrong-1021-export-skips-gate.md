# WRONG-1021: `export` wrote the model that `wait` had rejected

**Found by** a test of the operator's commands. After a missed deadline, `wait` exited with 9, and `export` wrote the same model of 0.6% with exit code 0, also from the archive.

**Cause.** `wait`, `export` and `export --best` each decided for themselves, and `export` applied the gate only to a final round.

**Fix.** `select_model` in `inspection/gate.py` returns the round and its verdict for all three, and knows nothing of the run's state. `export` of a live run waits for the next evaluation, as `wait` does.

**Rejected:** exporting the newest evaluated round of an unfinished run. With a dead evaluator, that is a warm start's round 0, which passes.

**Cost.** With the gate in force, `export` of an unfinished run whose head was never evaluated needs `--round`.

**Test.** `tests/cli/test_promotion_gate.py::test_every_export_obeys_the_gate_in_every_state` has the table of verdicts, sources and options.

**Remainder.** A test of the fix exported from one replica's directory, which has the evaluations but not the floor. That now needs `--round` if the gate is in force.
