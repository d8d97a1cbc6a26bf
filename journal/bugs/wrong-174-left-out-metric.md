# WRONG-174: `pullpush_left_out_workers` was 0 while all servers were down

**Found by** the tester of the operator's tools.
A metric whose source is down should be absent.

**Cause.** The gauge had a zero for each site of the cluster file, whether or not any round had been read.

**Fix.** It is served only if the recent rounds were read.

**Cost.** None.

**Test.** `test_left_out_workers_are_omitted_while_no_round_is_readable`.
