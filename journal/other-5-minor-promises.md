# OTHER-5: smaller broken promises

**Found by** the review of f832a16. The disk estimate of `check` ignores channels. safetensors' `load_model` rejects an
export with ties. A scheduler cannot be pickled while the worker holds it. A restarted worker's resends can be
throttled. Failover took up to 18.2 s under load, and the soak's memory grew by 16%.

**Open.** No fix was tried, and no test shows it yet.
