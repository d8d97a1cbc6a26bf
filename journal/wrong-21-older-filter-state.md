# WRONG-21: a new leader went on from an older filter state

**Found by** a reader of the code, and scripted by the tester of recovery. One holder of the newest state was down and the other's copy was damaged. The run went on
from a state that was twelve rounds old, which changes the committed bytes and restores attackers' trust.

**Cause.** The leader gave the newest state up as soon as a majority of the replicas lacked it.

**Fix.** It waits for every absent replica, and `status` names them. It takes an older state only if all have answered without the newest, or if the operator has
resumed the run from this head.

**Cost.** That double fault now pauses the run until the host returns, or until `resume`.

**Test.** tests/faults/test_filter_state.py.
