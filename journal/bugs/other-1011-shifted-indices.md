# OTHER-1011: a shuffle moved most samples after a host was added

**Found by** a test of the operator's commands. One host joined the first of two sites, which shifted the other site's indices. The next shuffle moved 500 of 600 files in place of 100, and the hosts kept 1,080.

**Cause.** Both the index file and the output directories knew a share only by its worker index.

| Option | Verdict |
|---|---|
| `init --template` appends new hosts after the old ones | It changes which `RANK` a host gets, and a removed host still shifts the others. |
| Link each missing file from the host's other shards | The old shard stays, and a host with two workers prunes one shard while the other reads it. |
| Store each share's *slot*, its host and local rank, in both places | Chosen. |

**Fix.** `index` renumbers the shares by their slots before it balances them. `shuffle` renames a shard whose slot has another index now, under both shards' locks, and never onto an existing directory. Every file is still checked by its hash, so a wrong slot costs only transfers. The case now moves 100 files and keeps 600.

**Cost and limits.** Files of an earlier release have no slots, so they benefit from the second shuffle after the upgrade. If machines share one output directory and a shard's new name is still in use, that shard is received again.

**Tests.** `tests/shuffle/test_slots.py`.
