# HANG-52: aggregators dropped slices that no worker sent again

**Found by** a reader of the fixes of HANG-10 and OTHER-1, and reproduced with one order of another generation to a real aggregator. The round never committed.

**Cause.** An aggregator drops its slices whenever the generation that it follows changes, as when a leader from before a `resume` is alone with it for a moment.
The workers of the current leader saw the same generation and the same incarnation, so they sent nothing again.

**Fix.** The aggregator takes a new incarnation at that change, and the leader follows the incarnation in every report, not only the first.

**A related suspicion.** The leader took a receipt by its round number alone, so after a `resume` it could seal a slice with another parent. That slice could enter
a sum only if `/reduce` overtook the leader's first order, which drops it. The leader now also compares the parent's hash.

**Tests.** `test_workers_send_their_slices_again_after_a_leader_of_another_generation_made_aggregators_drop_them` and
`test_leader_ignores_a_receipt_of_the_open_round_with_another_parent`.
