# A checker that does not trust the servers

## Problem

P1 to P4 are claims about what happened in a run, and the obvious evidence for them is the commit record. But the
record is the leader's own account: a leader that summed a late update, or summed different sets in different slices,
would write a perfect contributor list. The recorder and the checker were therefore written from the promises and the
user docs alone, and committed before the servers' code was read. The fault points and the broken servers came after.

## Seeing inside an average

| Option | Verdict |
|---|---|
| Recompute the aggregate from the recorded updates | Needs the secret sketch, the filter and both codecs: a second implementation that shares the first one's mistakes. Not built. |
| One coordinate per worker | Shows who is in, not which of a worker's updates. In a shared 8-bit block, a small weight rounds to zero. Not built. |
| A quantization block per worker, with a 32-bit mark in its signs | Chosen. A block has its own scale, so a mark survives 4 bits up, any weight and 8 bits down, and zero stays exactly zero. |

Two additions make it see more. The magnitudes vary, so 4-bit encoding leaves a residual of up to 1/14, and the blocks
rotate over four rounds: a residual of refused work would stand alone in a block that must be zero. The detection
threshold is 1e-3 of an equal share; what legitimately remains after four rounds is about 14^-4 = 3e-5 (computed).
And there are 16 copies, so that slices summed over different sets disagree. The cost is 16,384 parameters per worker.

The disk parser and the replay reproduced every model hash at the first try, which also tests docs/storage.md.

## Injecting faults

- **Namespaces, not proxies, for partitions.** A proxy acknowledges TCP itself, which hides exactly the timeouts that
  turned out to matter (bug 6), and it cannot tell which etcd peer is calling. Namespaces need user namespaces, which
  CI machines often forbid, so only the long suite uses them. The kernel at hand had no netem: loss is a filter on four
  bits of the IP identification, and delay is a token bucket's queue.
- **Power loss.** A wrapper around fsync and rename sets one permission bit when a file's content is durable and
  another when its name is. The bits follow the inode through renames and the copies that make an old disk, so no
  journal is needed. With fsync removed, every round is lost, as it should be.
- **Forking.** Importing a server takes 1.8 s and a cluster has 28 processes: the first 50-round run used 95 CPU
  seconds. Processes now fork from a preloaded one. The soak uses the real entry points, since it measures memory.
- **Points.** A process stops itself with SIGSTOP at an armed point; the test then resumes it, kills it or cuts its
  power. So one mechanism gives all three faults.
- **No fencing.** Removing the log's compare-and-swap is not enough by the code's own logic, since a replica refuses a
  second record of a round. The broken server removes both.

## Bugs found

Each has a test in `tests/faults/test_regressions.py`, except 6, 7, 13 and 20, which the benchmarks show, and 17 to 19,
whose tests are in `tests/cli/` and `tests/server/`.

| | Found by | Symptom | Cause |
|---|---|---|---|
| 1 | Long suite, 29 times in 1,147 faults | A worker paused across two commits was told `late`, though its update was in the model. | It learned only the head's sealed set. |
| 2 | Reading the code, then a schedule | A restarted worker was told that an update it never uploaded was included, and kept that update's offset and residual. | The announcement had a bit per worker, not per contribution. |
| 3 | Reading the code, then a schedule | With all replicas down, a reader on the same machine saw a round whose record was on one disk. | It took the newest record of any directory. |
| 4 | Reading the code, then a schedule | After a reset of the log, a replica kept an abandoned record for good. | Resent payloads gave the same model hash, and records were chained by that hash alone. |
| 5 | Long suite, seeds 13 and 18 | A replica that was paused for four rounds took no part in the next 165; losing another then added 4 s. | Its queued calls each waited 3 s for an attempt that was gone, which made the next ones late too. |
| 6 | Long suite, seed 21 | With one site link cut, every round took 5 to 8 s longer and lost a site's workers. | The placement that avoids the link was forgotten at each commit. |
| 7 | Soak | Replicas grew by 18 to 32%, and later to 367 MiB and 278 descriptors. | Bursts of reads ratcheted up the pooled connections and the threads, each with its own malloc arena. |
| 8 | Code review | A fork: a wiped replica, a stale one and a reset log formed a majority and committed a round again. | An empty replica trusted a log that was behind. |
| 9 | The test for 8, in another start order | The same fork, after the fix. | A wiped replica that started before any peer saw nothing newer than the empty log, and stayed ready. |
| 10 | Code review | The run stalled when a record returned after the log was reset. | The replicas adopted it, and the leader kept proposing on its old head. |
| 11 | Code review | A replica stored a record without its aggregate. | The derived candidate stayed valid after its write failed. |
| 12 | Code review | A worker with NaN in one slice waited instead of starting again. | A later slice's reply replaced the refusal. |
| 13 | Long suite, seed 114 | After a reset of etcd, one empty member started the original cluster again and never joined the new one. | Likely: replicas that had not yet loaded their disks reported no head, which it took for a new run. |
| 14 | The test for 9, intermittently | Restarted workers were given round 3 after round 6. | The wait for every replica accepted the answer of one that had not yet loaded its disk. With that load delayed by 3 s, the test failed 2 of 2 times before the fix and passed 2 of 2 after it. |
| 15 | The review below | A worker paused across a snapshot and a change of leader was told `unknown`, though its update was in the model. | A new leader read nonces only back to the snapshot. Records now carry those of absent workers. |
| 16 | Code review | With one hung worker, a takeover added a whole round. | The new leader started the deadline again; see [failover.md](failover.md). |
| 17 | Code review | An etcd member with an old disk could vote. | See [etcd-membership.md](etcd-membership.md). |
| 18 | The new test for slow readers | Each truncated upload pinned its buffer. | See [server-memory.md](server-memory.md). |
| 19 | Fuzzing | Each malformed report of a worker logged a traceback. | It was caught outside the task that raised it. |
| 20 | Long suite, seed 118, on overloaded cores | A deleted aggregate was still missing after 145 s. | The scrub paused for 19 times each read's wall time, waits for the event loop included, and began at round 0 after every restart. |

Random faults found what needs one fault and unlucky timing (1, 5, 6, 13). They never found a fork, which needs three
losses in a particular order; those came from reading, and the checker then confirmed them without any change.

## Where the suite itself was wrong

- Its first table had only each fault's slowest round, so bug 6 looked like one round of 8 s, inside the target. It now
  also counts the slow rounds.
- Comparing model hashes could not see bug 4. Attempts are now compared too.
- Seed 38 reported an etcd member that exited on a failing disk while the others had no quorum. That is by design, and
  the supervisor restarts it; the harness had none. It now restarts a member only while that member's disk is broken.
  That change missed old disks, so seed 103 failed the same way; with them included, seed 103 passes.
- In seed 15 a paused replica was ended by a SIGHUP. Neither the product nor the suite sends one; the machine was
  shared, and the sender was not identified.
- The point after a worker's upload was first named `delivered`, but is reached only after the commit. A test that
  relied on the name passed on the buggy code.

## Review of three relaxations

The suite's author had loosened it in three places. A second reader, who wrote neither the suite nor the servers, judged
each against what it replaced. None was as strict. All three are undone, and the system is changed instead.

| Relaxation | What it let through | Change |
|---|---|---|
| The harness restarted an etcd member that exited on a broken or old disk (43b14f7, 5453e0b). | Any number of exits, for any cause, unrecorded, also while the others had a quorum. | The member no longer exits. Every exit of a server is a violation, now also with code 0. |
| An outcome of `unknown` was not checked (09eecd2). | A worker that always answered `unknown` passed. Nothing checked the documented condition. | Bug 15. The outcome no longer exists. |
| The state `starting` counted as naming an outage (8531b69). | A run that had lost its storage majority called itself `starting`, which the operations guide does not list as an outage. | A leader that cannot recover reports `paused`. |

The tests for 14, 15, 16, the state `paused` and the slow reader were each seen to fail with their fix removed. Three tests
in `tests/cli/test_etcd_member.py` asserted the old behavior and were replaced: an intact member now keeps its id only
without a quorum, an old disk must never vote (before: etcd must panic), and a damaged member waits (before: it exits).

A separate review found the first two replacements as strict: they keep the checks of id, promotion and renamed directory,
and add the case of etcd's leader. The third was weaker: it checked the directory before the member's retry, so a member that
moved it aside without a quorum passed. It now waits for the retry, and fails with that defect. `get_leader`'s `has_head`
selects the same recovered leaders as `state != "starting"` did, minus a failed recovery. No other assertion, limit, timing
or seed in `tests/faults/` or `tests/server/` was weakened.

## Gaps found in the same review

| Gap | Now |
|---|---|
| Hostile workers were tested only against an idle run, and that they cannot stretch rounds only on the state machine. | Thirteen kinds of fault, under load and with the checker. They follow a seed's other faults, so old seeds keep their schedules. |
| No test of `truncated`, `duplicate`, `superseded`, `busy` or `unknown-worker` against a server. | Tested. |
| No fuzzing of requests, reports, aggregates, snapshots or timings. | Fuzzed. |
| No property test of the commit log. | Both logs are run against a model. |
| Full disks and clock jumps were only simulated, and never reached etcd or TLS. | Injected on separate machines. |

## Second independent check

A reader who had written neither the servers nor the suite listed the promises from the design brief, the README and
docs/, and only then read the suite. "Added" means that nothing checked the promise under faults before.

| Promise | Check |
|---|---|
| P1: on a majority before anyone sees it; never lost; rereads identically | `check_durability` |
| Replay and the model hash follow storage.md | `disk.py`; `tests/inspection/test_stored_run.py` |
| Damage is repaired; an old or empty disk catches up | `wait_for_repairs`, `wait_until_healthy`; `tests/cli/test_etcd_member.py` |
| P2: one chain, and nobody goes back | `check_order`. Added: a deposed leader beside a restarted worker. |
| `get_head` is linearizable | `check_order`. Added: new clients. An old client turns a stale head into `UnavailableError`, which the readers ignore. |
| `follow_commits` waits through outages, and ends after the final round | Added: `wait_for_readers` and `Finished`. A stream that hung for good passed. |
| P3: Q updates from the parent, one set for all slices, truthful outcomes | `check_quorum` |
| The aggregate is the average, with the recorded weights; buffers are the contributors' median | Added: `check_average`. |
| Q counts non-zero weights, and the round stays open if the filter leaves fewer | Added: "scaled updates at the quorum". No worker of the suite had ever sent an outlier. |
| A refused worker drops its residual, its offset and its drift correction's step | The residual: `check_quorum`. Added: `check_refused_work`. |
| P4: the round waits, `status` names the cause, training resumes | `check_pause` |
| A revocation lasts for the rest of the run | Added: `check_revocation`, across a takeover, a power loss or a reset of etcd. |
| Workers end with the final model; `archive` and `verify` work afterwards | Added to the end of every seed, under a power loss. |
| P1 to P4 hold with SQLite and with `median` | Added: a short plan for each. |
| No NaN is committed; the same contributions give the same bytes; the filter's history survives | `tests/server/test_chain.py`; `test_hashes_depend_on_neither_arrival_order_nor_power_loss` |
| A takeover needs no second upload | Added: a test. |
| When a round closes | `tests/server/test_round_state.py`. Added: absent workers and round 1, in `test_fleet.py`. |
| Each refusal has its reason; workers cannot call other paths or etcd | `tests/server/test_hostile_workers.py`. Added: `misrouted`. |
| No promise depends on clocks | "clock jump" |
| Supervisors restart processes; a command resumes; the cluster file can change | `tests/cli/`, without the checker |

The largest gap was that marks show who is in an aggregate, but not how much. A server that summed one site twice passed
every check. Protocol 2 also cuts a slice into segments of 131,072 values, and at 100 MB only about one segment in twelve holds
a mark, while all other blocks were equal, so a swapped segment was invisible. The long suite's model had one segment per slice.

| | Found by | Symptom | Cause |
|---|---|---|---|
| 21 | Reading `/join` against P2, then a schedule | A worker that had seen round 7 restarted and was given round 3. | A deposed leader answered from memory. It now confirms its epoch first. |
| 22 | Reading the manual | `Client.revoke` could leave fewer workers than the quorum, for good. | Only the command checked. |
| 23 | Soak | An aggregator's descriptors swung between 43 and 160. | The new cache had a temporary file per blob. It now has one. |

Four alarms were the suite's own:

- The first `check_average` failed from round 22 on, by up to 9%. When all values of a block have the same magnitude, the
  largest rounding error sets the 4-bit scale and is added to all the others, so error feedback doubles it in every round
  until it reaches half a step. That is within the codec's bound. The known update now has one largest value per block,
  and the tolerance went from 2 to 3%, which is the computed worst case of 2.3% with a margin.
- In seed 532, eight rounds committed while two replicas were supposedly paused, each on a majority of disks. They had been
  resumed in the second in which the launching shell exited: the kernel sends SIGHUP and SIGCONT to an orphaned process
  group with stopped members. A five-line experiment reproduced it. That probably also explains the SIGHUP of seed 15.
  Each process now has its own group.
- The soak stopped at round 505 with "timed out until worker-4 is paused", beside a status of "0 of 7 contributions". That
  looked like a stall, but the run had committed 99 rounds during the wait, and worker-4 kept contributing. The harness
  armed a point and then sent SIGCONT, in case the process was paused. The history shows worker-4 downloading, its armed point,
  within the 0.1 s in which the wait began: it stopped itself and was resumed at once. Only a process that was paused before
  the arming is now resumed.
- In seed 601 a reader raised "cannot schedule new futures after interpreter shutdown". Its main thread had returned at the
  final round while another was replaying a model, and CPython's executors refuse work from then on. The reader now joins its
  threads, so those last reads are checked too. A program that uses `Client` after its main thread has ended gets the same error.

`tests/faults/test_harness.py` widens the last two races. Both tests failed with the original messages before the changes.

## Five replicas, and takeovers on overloaded cores

Every earlier history had three replicas, three etcd members and, on one machine, one aggregator per site, although the design
allows five and real sites have several. `--replica-count 5 --aggregator-count 8` found no violation in 540 faults.

While six clusters shared seven cores, a lost leader added up to 10.0 s, and 18.2 s with five replicas. In both cases the
successor answered nothing for about 4 to 7 s and lost its lease. The first guess was a lazy import or a compilation in a
process's first term. To tell work from waiting, a task in each coordinator logged every gap of its event loop with the
thread's scheduler statistics, while the leader was killed again and again (measured on one machine):

| Load on the seven cores | Longest gap | Of that, CPU | Of that, in the run queue | Expired leases |
|---|--:|--:|--:|---|
| Five clusters | 0.24 s | 0.11 s | 0.13 s | Not counted; ten takeovers added 0.8 to 1.3 s |
| Six clusters in two sessions, and three busy loops in a third | 3.24 s | 0.13 s | 3.11 s | 46 |

So no step is slow by itself: about 0.1 s of work outlasts the 2 s lease when the process gets 4% of a core. The earlier
unexplained leader loss of 10.6 s was also on an overloaded machine, and probably had this cause. A longer lease was not tried,
since it would slow the takeovers that wait for it on healthy machines. Which work takes the 0.1 s was not traced.

## Third check: the shard cap and the scaled drift gain

Commit 3f9041f exempted very large shards from the cap, and scaled each worker's drift gain by a weight that the leader stored in the
record and announced. The promises were listed again. Those of the second check still had their checks; these were new.

| Promise | Check |
|---|---|
| Weights follow the shard sizes, with the cap and its exemption | Added: `check_average` with unequal shards. Every earlier marked history had equal ones, so neither was ever exercised under faults. |
| A worker's drift gain is scaled by `k` | Added: `check_drift_gain`. |
| Workers never get weights | None; found false by reading (24). `Announcement` has no such field any more. |
| Old records open; the largest fleet's record fits the commit log | `tests/inspection/test_stored_run.py`; `tests/server/test_commit_log.py` |
| A local run resumes although a port was taken | `tests/cli/test_run.py`, without the checker |

The gain is measured, not read from the worker. In a worker's own mark block the aggregate is `w d`, so the correction's increment is
`drift_gain k (w - 1) d`. The worker records that increment, and the disk gives `w`. The expected `k` and the nominal weights come
from a second implementation of the cap, by bisection; on random fleets it agrees with the product's to 1e-13.

All three faults came from reading the change. 315 faults on that commit (seeds 800 to 806) violated nothing; 90 of them had unequal
shards, and 180 ran with a first version of the new check, which compared the applied gain with the record's weight.

| | Symptom | Cause | Fix, in e402106 |
|---|---|---|---|
| 24 | Every worker learned its own trust in every round, which protocol.md rules out. | The announcement carried the weight. | `k` is a constant that a worker computes from the cluster file. |
| 25 | A shard with 7% of 256 workers' data had 1.25 times the mean weight, but 6.3 times with a quarter of the workers absent (computed). | The exemption took shares of the sealed workers' data. | Nominal weights are computed over the whole fleet. |
| 26 | Shard sizes of 1e15 and 1e-310 gave a weight of NaN, which JSON stores as `null` and no decoder of the record accepts. | The share underflowed to zero. | The record has no such field, and sizes start at 1e-15. |

Two alarms were the suite's own. The first broken leader, which was to forget the weights at a takeover, passed the check: the defect
had cleared them for the wrong record. And a trial run reported ten lost rounds, because its script failed to stop the servers before it
read their disks; read after the stop, all were there.

On e402106, 450 faults on one machine and 55 on separate machines violated nothing. Two times at 100 MB were worse than before, each a
single sample. Cutting off the leader's site one-way added 5.4 s: it interrupted an attempt, the successor led after 2.6 s, and it committed
4.6 s later. The power loss on all machines added 27.4 s instead of 17.8 s. A leader was elected after 8.4 s, but the first worker had the model
only after 26 s; the head was round 79, 15 rounds past a snapshot, against 5 before. The download's share of that was not timed.

One limit remains: a worker computes `k` when it starts, so after the shard sizes or the fleet change, it keeps the old one until it restarts.

## Fourth check: lost state, membership and archives

The fixes for servers that return with less than they had came with one scenario each, on an otherwise healthy cluster. A reader who
had written none of them listed the new promises and made each scenario a kind of fault. Those of the earlier checks kept their checks.

| Promise | Check |
|---|---|
| A restarted replica counts only with proof that it is current, and `status` names the replicas that it waits for | Added: "empty" and "old disk on most hosts", and "old host without the other holders". No round may commit while they are held. |
| An etcd member votes only once it has caught up, or once every replica holds the newest round | Added: "old log and old replica". `check_order` shows a fork. |
| A leader confirms its epoch and its head | Added: "leader behind its replicas". |
| Every process counts by the newest record, not by its file | Added: four wrong files for each of four roles. `check_durability` and `check_quorum` now count by the stored membership. |
| A change needs the files of a majority of the replicas; workers are never removed; new replicas keep a majority of the old | Added: `check_membership`, against a record of every file that a replica was given. |
| The round that changes the replicas is on a majority of both sets | Added: observers record which directories hold a round, not how many. |
| Added replicas have caught up first | Only its effect: removed replicas' disks are deleted, and every round must be on a majority of the last set. |
| A revocation is on a majority of replicas when `revoke` returns | Added: the log is lost or rolled back before any record names it. |
| `verify` refuses an incomplete or damaged archive, and `archive` repairs it | Added: `check_archives`. |
| `resume` gives up only later rounds; their replica takes no part; their workers exit | `test_lost_state.py` only. The checker has no notion of a round that the operator gave up. |
| More workers can join a run | No kind of fault: the marked model has a fixed number of workers. |

**Losing disks during other faults.** The old disk faults had to come first in a group, because they wait for rounds between the backup and the
restore, and because a second loss could take the last copy. The backup is now made before the group. The fault stops the replicas, reads their
last records with the checker's parser, and keeps the newest disk. So it needs no healthy cluster, and any number of them can overlap. A change
of the replicas still comes first: removing the only replica with a disk from the file loses every copy. Steps that need a healthy cluster
afterwards, such as repeating an archive, are deferred until the group has healed.

| | Found by | Symptom | Cause |
|---|---|---|---|
| 27 | Reading the code, then a schedule | A fork. Three replicas had grown to five; the first three and etcd returned from older snapshots, and committed rounds 4 to 12 again. | "Every replica" was the set in the old disks' newest record, although the cluster file listed five. |
| 28 | Reading the code, then a schedule | Readers got round 3 after round 7. | An empty replica whose file listed only itself became ready, and stayed so when the file was corrected. |
| 29 | Reading the code, then a schedule | A reader whose file listed one stopped replica got round 3 after round 7. | A single directory was taken for an archive, which needs no majority. |
| 30 | Reading the code, then a schedule | After a restart of all servers during a removal, the run waited for a running replica and advised `resume`. | No process had its address any more. |
| 31 | The quick suite | Healthy leaders logged a traceback every few rounds. | A new `shield` around `gather` left its exception unretrieved. |
| 32 | Long suite, seed 2300 | A throttled worker's report raised `CancelledError`. | An earlier report's timeout had cancelled the future on which aiohttp's writers wait for a full buffer. |

[replica-currency.md](replica-currency.md) has the fixes of 27 and 28. For 29, only an archive is exempt from the majority. For 30, the
message says to list the replica again; a stored last address would be the root fix. For 32, the send is shielded from the timeout.

As before, the wrong answers came from reading and not from random faults. Number 27 needs a backup from before a change of the replicas and the
loss of every original disk, which the catalog never does. Number 29 needs all servers on one host, which the long suite's namespaces are not.

Measured on one machine whose 32 cores were shared (load 40 to 170), five runs at a time, on the source of c3ef9c5 to 79ca8ea, before any fix for 27 to 30:

| Seeds | Kinds | Cluster | Faults | Rounds |
|---|---|---|--:|--:|
| 2000 to 2009 | Mostly new | Default | 220 | 1,552 |
| 2100 to 2109 | Mostly new | Five replicas, unequal shards | 220 | 1,274 |
| 2200 to 2211 | Mostly new, nearly all overlapped | Default | 384 | 1,602 |
| 2301 to 2303 | All | Default | 135 | 849 |
| 2400 to 2408 | Disks, power and replica changes, nearly all overlapped | Default | 306 | 1,038 |

No check failed in these. Each of the 29 new kinds occurred at least three times alone and four times overlapped, 166 and 558 times in all. `verify`
refused all 47 interrupted or damaged archives. Seed 2300 ended at number 32 after 41 faults; its history, checked afterwards, had no violation.
In seeds 2204 and 2407 the harness had to list removed replicas again, which is number 30. Rolling back the log along with a replica added up to 10.7 s.

After the last fixes to `resume`, seeds 4000 to 4011 (540 faults, 3,562 rounds) and, on the final code, seeds 5000 to 5005 (270 faults,
1,733 rounds) gave no violation. Both ran on one machine.

## Skipping replicas and the retention

A ready replica no longer has every round, so "ready" became a claim to check. `check_claims` compares a replica's status with its paused disk: the checker's own
parser must rebuild the head from a snapshot there, and find no more absent rounds than the status reports. A switch holds the history back, or a small model would have
copied it before the check looked. With `--retention`, a deleted round counts as durable only if the parser replays it from the archive.

| Seeds | Cluster | Faults | Rounds |
|---|---|--:|--:|
| 7000, 7001, 7020 | Retention; mostly disks and replicas; while the code still changed | 106 | Not totalled |
| 7010, 7011 | Default; while the code still changed | 130 | 937 |
| 7030 to 7034 | Default | 200 | 1,615 |
| 7040, 7041 | Retention; mostly disks and replicas | 64 | 324 |

None violated a check. All ran on one machine. After the last two rows, only the order in which an aggregator tries the replicas was changed, back to what it had been.
The suite's author also wrote these features, so this is no independent check.
