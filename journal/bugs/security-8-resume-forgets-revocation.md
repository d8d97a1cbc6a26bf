# SECURITY-8: `resume` undid a revocation

**Found by** the tester of the core. The only copy of a revocation was on the host that `resume` left out. The worker was averaged again, even after that host had returned.

**Cause.** `resume` did not send the revocations that `revoke` records beside the operator's credentials. A leader read the replicas' revocations only when its term began.

**Fix.** `resume` first stores the recorded revocations on the replicas that answer, and the leader adopts theirs at each poll.

**Limit.** If `revoke` ran on another machine, no reachable copy exists until the absent replica returns.

**Cost.** `resume` reads the replicas' statuses once more.

**Test.** `test_resume_keeps_a_revocation_that_only_the_absent_replica_holds` and `test_leader_adopts_a_revocation_that_returns_with_a_replica` in `tests/faults/test_leader_state.py`.

## A revocation from another machine

A test from outside showed it in 2 of 2 runs: a second machine revokes a host while server c is down, a is then lost, b loses its disk, and the first machine runs `resume`.

| Attempt | Result |
|---|---|
| Collect the revocations from the answering etcd members' disks | By the case's steps there is nothing to collect: b's member is empty, and c's was down. With a quorum, the replicas already copy the log's revocations. |
| Confirm a revocation only once every replica has it | A hostile host could not be revoked while a server is down, and the first machine would still not know of the attempt. |
| Refuse `resume` until the operator lists the revoked hosts | Every `resume` would need that list, since it is only used when a write may be missing, and the operator of the first machine does not know it either. |

**No process can tell these two histories apart.** In the first, the second machine runs `revoke`, which a and b store. In the second, it runs nothing. Then a is lost and b is emptied. The disks of b and c and the first machine's directory are equal in both, so `resume` does the same in both, and in the second it must admit the host.
The workers do not change that. A revocation that the servers sign could be stored by honest workers and presented after `resume`, and a hostile one could not forge it. But `revoke` must work while no worker is connected, as in a pause, and then their disks are equal in both histories too. That design narrows the bug, and is described below.
An operator who knows the fact can state it: `resume` restores the `[[revoked]]` entries of its cluster file. It now sends them only after its own checks, so a refused `resume` revokes nothing.

## Every process keeps the revocations

The usual revocation happens while workers train, so most of the fleet could have known it. Every process already merges and stores the server list, which now also has the revoked hosts. A leader applies those that its list has.

A worker's word is not enough, so each entry has an HMAC under the commit log's client credential, which all coordinators have and no worker has. A worker returns an entry that a coordinator's list lacks, before it uses that coordinator's announcement.
So no round whose quorum includes one honest worker that has heard of the revocation can include the revoked host.

| Other option | Verdict |
|---|---|
| Accept a revocation from more than f workers | f is 0 under ten workers, where one worker could then revoke all others for good. |
| Sign with the leader's certificate | It needs a certificate in each entry, and `cryptography` in the servers. |
| Refuse `resume` if the absent and the emptied replicas form a majority, until the operator confirms | It misses a restored disk, and every operator with one machine would confirm without reading. |

**Cost.** The server list grows by about 50 bytes for each revoked host, and each worker host stores it from the first revocation on. Earlier releases ignore the field.

**What stays open.** If no worker was connected from the revocation until the loss of every server that knew it, the two histories above are still equal. The test from outside stops the workers first, so it still fails.

**Tests.** `test_worker_returns_a_revocation_that_all_servers_have_lost` and `test_worker_cannot_forge_a_revocation` in `tests/faults/test_leader_state.py`. `test_resume_keeps_a_revocation_that_no_remaining_host_has_heard_of` is the expected failure.
