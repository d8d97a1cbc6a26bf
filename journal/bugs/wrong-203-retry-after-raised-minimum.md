# WRONG-203: a retried upload was refused, although its first copy was committed

**Found by** a tester, by reading, and reproduced by the fixer of recovery on real servers with a repeated upload. `min_local_steps` rose between an accepted upload and its retry.
`finish_round` returned `wrong-steps`, and the round then committed with that contribution.

**Cause.** The aggregator checked the steps before it recognized the repeat. WRONG-97 had covered only a round that was already sealed.

**Fix.** The repeat of a held slice is exempt from that check.

**Cost.** None.

**Test.** `test_retry_of_a_held_slice_*` in `tests/server/test_outdated_answers.py`.
