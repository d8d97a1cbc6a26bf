# WRONG-14: an upgrade kept the old release

**Found by** the tester of the operator's tools. `pip install --upgrade` from a wheel or a git URL reported success and
left the old code.

**Cause.** f832a16 had the version of 0028d99, 0.1.0, and listed its changes as unreleased.

**Fix.** The version is 0.2.0. Every later release must raise it. It has no cost.

**Test.** `tests/test_packaging.py` requires the changelog's first heading to be the package's version, so changes
cannot be listed as unreleased.
