# TEST-4: cluster and fault tests do not use the default settings

**Found by** the review of f832a16. `harness/clusters.py` pins the former outer settings.

**Open.** The fault tests have not been run with the defaults.
