# WRONG-1022: `export --best` wrote round 0, and ignored the floor

**Found by** a test of the operator's commands.

**Cause.** It took the newest evaluator's best result, and every evaluator measures round 0 first. It never asked the gate.

**Fix.** It uses [the same function](wrong-1021-export-skips-gate.md) as `wait`: the best round of the newest complete series, if that reaches the floor and the baseline. Without the gate, series have gaps by design, so it takes the one that has come the furthest.

**Test.** `tests/inspection/test_gate.py::test_best_round_is_from_a_complete_series_and_reaches_the_floor`, and the table of WRONG-1021.
