# HANG-28: make failed on Python 3.15

**Found by** the tester of dependencies. pip could not install the pinned torch.

**Cause.** torch 2.13 has no wheel for Python 3.15.

**Fix.** The pin has an environment marker, and a later Python gets the newest torch. The suite has not run on that
combination. It has no cost.

**Test.** `tests/test_packaging.py`.
