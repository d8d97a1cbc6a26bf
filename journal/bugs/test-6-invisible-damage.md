# TEST-6: a test's injected damage did not always reach etcd

**Found by** a full run of the suite. `test_head_that_is_damaged_on_one_etcd_member_is_read_from_another` failed in 4 of
726 repetitions.

**Cause.** The member still served the intact head, although its file had no intact copy. The product's answer was
right. Where etcd keeps that copy was not established.

**Failed attempts.** Waiting for one later transaction was not enough. A hedged request to another member was ruled out,
since the test disables hedging.

**Fix.** The setup repeats a write and the damage until the member serves the damaged value. The assertions are
unchanged.

`test_member_with_a_damaged_head_id_replaces_its_database` once waited in vain for its member to notice, presumably for the same reason. It now repeats its damage too.
