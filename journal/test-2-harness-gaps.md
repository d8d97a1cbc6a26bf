# TEST-2: the fault harness avoids bugs

**Found by** the review of f832a16.

**Done.** The harness no longer lists a removed replica again.

**Open.** It still keeps the newest disk, and changes replicas only first in a group. The checker knows no `resume`,
`reset-etcd` or added worker, and no contributors under `median`.
