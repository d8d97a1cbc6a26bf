# SECURITY-5: f workers set round 1's deadline to a day

**Found by** the tester of hostile input. With a quorum of at most 2f, round 1 stayed open after every honest worker had
delivered.

**Cause.** The deadline came from the median claim of the first Q deliveries, which faulty workers could fill, and was
never revised.

**Fix.** The estimate is repeated until it rests on more than 2f deliveries. It has no cost.

**Rejected.** Waiting for 2f + 1 deliveries before any estimate would leave a round with a lower quorum without a
deadline.

**Test.** `test_first_f_deliveries_do_not_set_the_first_deadline` in `tests/server/test_round_state.py`.
