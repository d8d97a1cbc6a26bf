# WRONG-1001: a host that was replaced under its name gave readers an old head

**Found by** a test of commits with a network namespace per host. Host a was cut off and replaced under its name. Later the old machine and c were cut off together, and a client beside them read round 19 after another had read round 34.

**Cause.** The old replica stayed ready, and nothing in c's status showed that it was replaced: replicas were told apart by name and address. [HANG-15](hang-15-same-name-host.md) had guessed that the old replica needs no check, since no request reaches it.

**Fix.** A replica counts under a claim to its name that one peer of every majority has confirmed, and a reply with a superseded claim counts for nothing. [machine-identity.md](../machine-identity.md) has the design, the options and the cost.

**Test.** `test_replaced_machine_and_a_lagging_peer_serve_no_old_head`, in which the new machine has a copy of the old disk, and the fault kind "replaced server host under its name".
