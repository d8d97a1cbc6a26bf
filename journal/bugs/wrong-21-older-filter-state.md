# WRONG-21: a new leader went on from an older filter state

**Found by** a reader of the code, and scripted by the tester of recovery. One holder of the newest state was down and the other's copy was damaged. The run went on
from a state that was twelve rounds old, which changes the committed bytes and restores attackers' trust.

**Cause.** The leader gave the newest state up as soon as a majority of the replicas lacked it.

**Fix.** It waits for every absent replica, and `status` names them. It takes an older state only if all have answered without the newest, or if the operator has
resumed the run from this head.

**Cost.** That double fault now pauses the run until the host returns, or until `resume`.

**Test.** tests/faults/test_filter_state.py.

## The weights depended on the leader's CPU type

**Found by** a reader of the dependencies. The first script changed only Numba's target, and held. With `OPENBLAS_CORETYPE` and `NPY_DISABLE_CPU_FEATURES` too,
servers that restarted before round 4 committed other bytes from round 5 on.

**Cause.** The rules used BLAS, whose order of summation depends on the CPU. NumPy's third and fourth powers and the ties of `argpartition` also depend on its vector extensions.

**Fix.** `algorithm/linear_algebra.py` has products with a fixed order. Powers are multiplications, and ties go to the lowest index. The script now holds.
It was checked between instruction sets of x86-64 with one build of NumPy, and not against ARM.

**Cost.** With 161 tensors, the rule takes 51 ms in place of 37 at 256 workers, and 260 in place of 180 to 220 at 1,000, on one core of a loaded machine.

**Test.** tests/algorithm/test_cpu_independence.py.
