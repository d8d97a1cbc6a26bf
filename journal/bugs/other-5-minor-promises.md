# OTHER-5: smaller broken promises

**Found by** the review of f832a16. The disk estimate of `check` ignores channels. safetensors' `load_model` rejects an
export with ties. A scheduler cannot be pickled while the worker holds it. A restarted worker's resends can be
throttled. Failover took up to 18.2 s under load, and the soak's memory grew by 16%.

**Open**, except as follows.

**The disk estimate is fixed.** It already counted the buffers, which are the only channel; it now sums all channels. What it lacked was
the rule's state, twice up to 41 kB per worker, the manifest, and a block per snapshot part. The test is
`test_disk_estimate_includes_the_rule_state_and_the_buffers` in tests/cli/test_preflight.py.

**A scheduler in use can be pickled.** The worker gives it a class of its own, which pickle could not find. Copies and pickles now have
the original class: see `test_copy_of_a_scheduler_in_use_has_the_original_class_and_steps` in tests/pytorch/test_schedule_oracle.py.

**No export can suit both loaders of tied tensors.** `load_state_dict(strict=True)`, which the manual promises, fails unless the file has every
name. safetensors' `load_model(strict=True)` reports every name of a tie but one as unexpected. With `strict=False` it loads all values.
Both loaders get the file's names from the same `load_file`, and `load_model` reads no metadata. So one needs a name that the other rejects,
and the exporter cannot know which of them will read the file.
