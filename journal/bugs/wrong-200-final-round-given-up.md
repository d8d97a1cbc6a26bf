# WRONG-200: `workers` took a run for finished after `resume` had given up its final round

**Found by** a tester, by reading, and reproduced by the fixer of recovery. A host's script was still loading when the run finished. The replicas lost the final round, and the operator resumed before it.
The script then left the run without a quorum, and `workers` exited with 0. By reading, it would not have restarted a failed script either.

**Cause.** The launcher never asked again once a leader had announced the final round.

**Fix.** It goes on asking for the announcement. An unfinished head of a later generation makes the run unfinished again. A deposed leader of a run that was never resumed cannot do that.

**Cost.** One request to each coordinator every 2 s from each host whose scripts still run after the final round.

**Test.** `test_run_is_unfinished_again_*` in `tests/cli/test_early_exits.py`.
