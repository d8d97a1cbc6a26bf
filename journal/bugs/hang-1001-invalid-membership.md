# HANG-1001: an invalid `change_membership` crashed every leader

**Found by** a test of the commits from outside. A host was appended to `roster.listed_hosts` without a site. It was committed, and the leaders exited with IndexError over 200 times in 90 s.

**Cause.** The check built a `Config` from the counts alone. It saw nothing of the roster, and constructing a `Config` does not check the keys' ranges, which only parsing does.

**Fix.** [One validation of the whole membership](../membership-validation.md), which has the options and the cost.

**Tests.** `tests/protocol/test_membership_validation.py`, and `test_swap_from_an_outdated_version_or_with_an_invalid_quorum_changes_nothing` in `tests/cli/test_committed_membership.py`.
