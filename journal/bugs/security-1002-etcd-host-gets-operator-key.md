# SECURITY-1002: a host with only an etcd member got the operator's key

**Found by** a test of the operator's commands. The third etcd member was on a host of its own. Its bundle had `operator-default.pem`, and `revoke` from it succeeded.

**Cause.** A member reads the replicas' statuses, but its certificate is from etcd's authority, which the replicas did not accept. So it borrowed the key of another server of its host, or else the operator's.

**Fix.** Replicas also accept etcd's authority, and the role `etcd` may call three of their paths: the status, the report of a log outage, and the lookup of its own address. Every member now uses its own certificate.

| Other option | Why not |
|---|---|
| A second certificate for each member, from the main authority | Existing bundles lack it, so no stored run would resume before another `init`. |
| Give such a host a replica's key | It could then act as that replica. |

**Cost.** None. The next `init` deletes the key from the bundle, but a copy on the host stays valid until the certificates are replaced.

**Test.** `test_etcd_member_may_only_read_statuses_and_needs_no_other_key`.
