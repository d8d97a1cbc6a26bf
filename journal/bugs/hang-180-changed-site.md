# HANG-180: a running worker never contributed again after its `site` was edited

**Found by** a tester's reading of the code, and reproduced by the fixer of the operator's tools.
With the worker moved to another site or to a new name, no round that needed it committed in 60 s.

**Cause.** The leader and the aggregators adopted the new membership, while the worker routed its slices by the site that it had read at its start.

**Fix.** Each announcement names the receiving worker's site in the open round, and the worker routes by that.
Reading the worker's own cluster file again would not help one whose bundle is outdated.

**Cost.** An optional field in the announcement.

**Test.** `test_running_worker_contributes_after_its_site_has_changed`.
