# ACCURACY-623: an attacker with a third of the data costs a short run over two points (open)

**Found** by simulation; [taking-back.md](../taking-back.md#a-dominant-shard) has the first attempts. This is `long-tail` with 20 workers, one auditor and 100 rounds, on tuning seeds 3 and 9. The attackers hold the two largest shards, which on seed 3 are 67% and 14% of the data.

**Cause.** There are two. The run lacks the shard until a spare trains it, which costs 5.3 points by itself. And the hold is relative to the nominal weight, so a dominant worker with a score of 3.5 still has more weight than all honest ones.

Points lost to reversed updates from 30%, at 20 steps a round:

| Option | Seed 3 | Seed 9 | Without an attacker |
|---|--:|--:|--:|
| No change | 11.6 | 13.0 | |
| A spare that starts in one round | 7.7 | 11.3 | |
| Outer steps of 0.3 while the shard has no weight | 10.5 | 16.9 | |
| The schedule waits for the shard, which takes 15 and 36 more rounds | 5.6 | 4.1 | |
| A large shard loses almost all weight above a score of 2 | 8.5 | 9.1 | 0.0 |
| The same above 1.3 | 6.5 | 5.4 | 0.3, 1.8 |
| A held shard is capped at a tenth of the weight | 7.9 | 7.3 | 0.0, 0.1 |

None reaches two points. The cap looked best, but at 100 steps it raised the loss to flipped labels from 1.3 and 1.2 to 4.3 and 4.7, since a mildly false shard is better than none. The rule was not changed.

**The bug is worse than was stated.** At 100 steps, updates that are reversed and 1.5 times as long cost 9.1 and 14.4 points from 30%, and **14.0 and 20.6** from 70%. The changes of this release do not cause that: without them it is within 0.5.

Only a verdict before each commit, with a spare that already runs, would keep P5. That is the same as training the shard on a trusted host.

**Test.** The expected failure `test_dominant_shard_that_reverses_its_updates_costs_at_most_two_points`.
