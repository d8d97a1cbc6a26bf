# Telling two machines of one name apart

## Problem

A majority was counted by server names, and a replaced host was recognized only by its address. A replacement under the same name changes no address. [HANG-15](bugs/hang-15-same-name-host.md) assumed that every request then goes to the new machine.
That is false: pooled connections stay open, lookups are cached, the resolver keeps the previous address when a lookup fails, and a machine's own name usually resolves to itself. With the old machine A1 and the new A2, both {A1, C} and {A2, B} were majorities.
A reader [got round 19 after round 34](bugs/wrong-1001-same-name-host-serves-old-head.md), and a run [forked](bugs/loss-1001-same-name-host-forks-run.md).

## Decision

A replica counts under a *claim* to its name: the revision of its entry, a sequence number above every claim that it knows, and a random id. These are the crash vectors of Michael, Ports, Sharma and Szekeres, "Recovering Shared Objects Without Stable Storage".

1. Once a replica has [a proof](replica-currency.md), it sends its claim to its peers in the server list.
2. It becomes ready from a view in which one peer of every majority reports that claim. That view has each write that those peers acknowledged before they knew it.
3. Every status and every acknowledgement has the sender's known claims. Readers, replicas and the leader discard a reply whose claim another reply supersedes. So the old machine forms no majority afterwards, whatever it knows itself.
4. The claim is kept in the launcher's unlinked file, so a crashed replica restarts with it, and neither a disk nor an image copies it. The known claims are kept there and in the host's `*.servers` file.

Step 2 needs exactly the peers that the first two proofs need, so the run waits for no further replica. The third proof applies only under an unchanged launcher, which has its claim already.

## Which of the two machines counts

Any machine with the bundle can claim the name, and safety does not depend on which does. But an old host that boots again reaches its peers while nobody reaches it, and would take the name from the working one.
So a claimant first asks its peers which process answers *them* at its address, and waits while one reaches another. If the peers disagree, neither machine claims, and the holder stays. To supersede a claim, it must also be reached by a peer on another host, since the holder [may only be paused](bugs/hang-1133-unreachable-machine-takes-name.md).
A superseded replica repeats its proof and this question, so the name follows the lookups without the operator. Etcd members and coordinators ask the replicas the same question before they join or lead.

## etcd

Raft already tells two machines apart, since each join gets a new member id. The gap was the voter that replaces its cluster; [LOSS-1001](bugs/loss-1001-same-name-host-forks-run.md) has that fix.

## Options

All are judged by argument.

| Option | Why not |
|---|---|
| An id in the data directory | The suggested fix. A machine that is restored from an image of the other has the same id. |
| `/etc/machine-id`, or the boot id | Images copy the first. Containers on one host share the second. |
| A certificate for each machine, from `init` | The manual lets a host be replaced from its bundle with no operator, as Kubernetes does. |
| Commit each replacement in the membership | That needs a leader, which needs ready replicas, so no restart of all hosts could finish. |
| Drop the previous address when a lookup fails | It leaves open connections and every cache outside the process, and brings back [HANG-2](bugs/hang-2-unanswered-lookups.md). |
| Leases | They need bounded clock drift. |
| A superseded machine stays out until it restarts | An old host that boots while the new one is paused would cost a replica until the operator acts. |
| A peer adopts any claim that it reads itself | With lookups that differ between hosts, the machines would take the name from each other forever. |
| Claims for etcd members too | A member could then join only while a majority of the replicas are ready. The replicas already accept only one cluster. |

## Cost

- A replica whose `pullpush server` has started needs one more pass before it is ready: 0.1 s, and three more exchanges with its peers. A peer that drops packets adds its timeouts.
- Each such start changes the server list, which every worker then receives once. A claim has about 90 bytes.
- Each coordinator asks each replica every 2 s.
- A new machine waits while a peer still has a connection to the running old one. Its status says to stop that one.

## Limits

- A run with one replica has no peer that could confirm a claim.
- A machine with most replicas may never learn of its replacement, so [a reader asks a second host](bugs/wrong-1131-replaced-majority-host.md).
- An old machine that restarts, and that its peers reach again, is a replica with an old disk. It catches up before it counts. If another replica has lost its disk then, and the new machine is silent, that is the loss of two disks, as in [LOSS-5](bugs/loss-5-added-replicas-forgotten.md).
- A virtual machine that is cloned with its memory has the same claim twice.

## Disks that are replaced faster than they are copied

A replica votes before it has copied the earlier rounds, and nothing stops the operator from replacing the next disk under the same address meanwhile. No process takes part in that: the disk is gone before any server learns of it.
Letting a replica vote only after the whole copy would not save the round either, and brings back [the pause](snapshot-catch-up.md). What can be done is done: a replica that lacks a round does not count for it, `status` names the round, and an old machine that is only superseded keeps its disk unchanged or catches up.

**Tests.** tests/cli/test_same_name_machines.py, and the fault kind "replaced server host under its name". Measured on one machine, once each, that fault gave 44 reads of an old head with superseded claims ignored, and none with the fix.
