# HANG-4: a coordinator that could not lead kept the lease

**Found by** the testers of recovery and of the operator's tools. A standby that had restarted with an edited `rounds` was elected and
reported the run as failed. A leader that had left the cluster file renewed its lease while no worker connected to it.

**Cause.** The lease was renewed whatever the state of the term, and a file that lacked a server did not dispute its address.

**Fix.** A coordinator checks its eligibility before each campaign and renewal. If its file contradicts the run or no longer lists
it, it lists itself among its suspects, which its peers already poll. They take its lease at once, and it stays out while an eligible
one answers. Otherwise it leads, so that `status` names the cause, and it reports `failed` only once every coordinator is
ineligible. A replica's file that lacks a coordinator or an etcd member disputes it, unless that file has an older revision.
A leader whose file lacks added replicas learns their addresses from the others (LOSS-5).

**Rejected.** Backing off for a fixed time: with the same edit on every host, the lead would rotate and `status` would flap.

**Tests.** The two `test_coordinator_*` tests in `tests/cli/test_stale_servers.py`.
