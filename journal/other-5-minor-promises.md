# OTHER-5: smaller broken promises

**Found by** the review of f832a16. The disk estimate of `check` ignores channels. safetensors' `load_model` rejects an
export with ties. A scheduler cannot be pickled while the worker holds it. A restarted worker's resends can be
throttled. Failover took up to 18.2 s under load, and the soak's memory grew by 16%.

**Open.** No fix was tried, and no test shows it yet.

**The disk estimate is fixed.** It already counted the buffers, which are the only channel; it now sums all channels. What it lacked was
the rule's state, twice up to 41 kB per worker, the manifest, and a block per snapshot part. The test is
`test_disk_estimate_includes_the_rule_state_and_the_buffers` in tests/cli/test_preflight.py.
