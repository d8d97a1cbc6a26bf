# WRONG-1012: a shuffle silently dropped samples

**Found by** a test of the operator's commands, in two forms, both with exit code 0.

**A revoked host's share.** `index` dealt samples to every listed worker, so a sixth of them went to a host without a certificate.
Leaving that index out would leave a spare without data, and only the leader knows whether a spare will take it. So the samples are dealt to the other workers, and a revoked index gets a copy of one of their shares.
`index` records that shard itself, so that no host waits for it. The cost is that one random share counts twice if a spare does take the index.

**A batch that was ordered 16 times.** The aggregator then refused it for good, and the receiver recorded its shard without it. The limit bounds the traffic of colluding hosts, since ordered bytes are exempt from the budgets.
A count that decays would need a rate, and any rate per batch is large in total for a shard of thousands of batches. Now the first 16 orders are exempt, and later ones are charged to the receiver's existing budget, which throttles and never refuses.

**Tests.** `test_revoked_host_gets_no_samples_of_its_own_and_is_not_awaited` and `test_repeated_orders_are_served_at_the_rate_of_the_receivers_budget` in `tests/shuffle/`.
