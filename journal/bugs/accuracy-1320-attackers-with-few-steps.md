# ACCURACY-1320: attackers that take few steps cost a short run up to 4 points (open)

**Found** by the simulator's test of spares, after few steps had ceased to be a reason for a spare.

**Cause.** A round with `min_local_steps` replays exactly and has full weight, but trains its shard a tenth as much.

Points lost, simulated on `long-tail` with 40 workers, 100 x 40 and seeds 0 and 1. The attackers hold the four largest shards.

| Steps that they take | A spare follows under a quarter of the median's steps | Points lost |
|---|---|--:|
| A tenth | Yes | 0.7, -0.1 |
| 28% | Yes | 2.6, 2.5 |
| A tenth | No, as today | 3.4, 4.1 |

On `mixture` with 20 workers and 60 x 100, a tenth of the steps costs 1.2 and 1.4.

So the spare did not keep P5 either, since attackers can stay above any limit that spares honest slow workers. Less weight would not bring the shard's data back. A higher `min_local_steps` makes such workers count as absent, and spares then take over.

**Test.** The expected failure `test_largest_shards_that_take_the_minimum_of_steps_cost_at_most_two_points`.
