# LOSS-22: restored hosts forgot a replacement

**Found by** the tester of the record. Host d replaced a. Later b and c were restored from older images, and a booted again. The three committed 40 rounds anew,
although d was up and held them.

**Cause.** A replica heeded an [introduction](loss-5-added-replicas-forgotten.md) only if its cluster file lacked the name. d had the name of a, which answered for it.

**Fix.** A replica reports every peer that introduces itself at another address than its file has. Without a ready majority, no replica becomes ready while
such a peer is ahead of it. d does not know the address of a, so a learns this from b and c, and counts their answers only once they have listened for 3 s.
`status` names the address, and the run goes on when the hosts get the bundles that list it.

**Limit.** As for LOSS-5, nothing can be done if d reaches none of them.

**Cost.** A replica that restarts while no majority is ready waits 3 s, even if one peer is ready. A start of all hosts ends 3 s after the last one has read its disk.

**Test.** `test_old_disks_and_the_replaced_host_wait_for_the_replacement_that_holds_later_rounds`.

**Since 0.3.0** the old hosts learn the replacement's address from its introduction and go on with it, with no new bundle; see [committed-membership.md](../committed-membership.md).
