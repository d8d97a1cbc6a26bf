# LOSS-62: a `resume --round 0` from before a move started the run again

**Found by** the fixer of recovery, as a relative of [LOSS-34](loss-34-lagging-former-host.md), on release 0.2.2. A run had been started with `resume --round 0`, and moved later.
The only copied directory had that decision and no round. All replicas became ready with no round.

**Cause.** Empty replicas took a stored decision as the order to start without the former hosts. LOSS-34 had corrected that only for replicas with a head.

**Fix.** Only a `resume` that a running replica received counts, in both places.

**Cost.** If all replicas restart between that `resume` and round 0, it must be repeated.

**Test.** `test_resume_of_round_0_before_a_move_*` in `tests/cli/test_former_hosts.py`.
