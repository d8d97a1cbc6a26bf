# Shards that number their classes differently

## Problem

`ImageFolder` numbers the class directories that it finds. A shard that lacks one shifts all later labels, and ten such workers lost 38 points with exit code 0.

## Decision

Each worker sends its label indices and class names to every coordinator, over its subscription. At the next commit the leader judges the list once. A worker stops, with its first difference, if more than f workers, and
at least as many as agree with it, give one of its indices another name or one of its names another index. If no list has a majority, all stop.

| Option | Why not |
|---|---|
| A digest in each contribution, as for schedules | It cannot name the difference. It also refuses a correct script whose shards list only their own classes under the global indices. |
| The list in the manifest | The capture of round 0 ends before the script names its loader, and the capturing host's shard may be the wrong one. |
| A verdict before the first step | The first workers to arrive would be the electorate. After a commit, a quorum has voted. The cost is one round with the wrong labels, from a worker that then stops. |
| A request to the leader | A new leader would have no votes, so every worker would need a new connection during a failover. The standbys already hold a subscription. |
| Judge all lists again at each change | A hostile worker could make the leader do that in every round. |

f workers cannot stop anybody, so a class that at most f + 1 workers hold is not protected either. A list has up to 4,096 entries with names of up to 100 bytes, which bounds what a worker can make a coordinator store. A longer list must
equal the others' by its digest; that refuses some correct subsets, and misses nothing.

`classes = np.unique(labels)` is refused too if the shards differ. Such a script is right if it trains on the global labels, and wrong if it trains on their positions in that list; nothing shows which.
A script that maps its labels in a `target_transform` has a `class_to_idx` that says nothing about them. Skipping datasets with such a transform would be a guess, since most only convert to a tensor. The script states its classes with `class_names`.
