# WRONG-15: files of 0.1.0 pinned the outer gain in new runs

**Found by** a reading of the upgrade steps. A new run from such a file or template got a gain of 8.7 whatever its size.

**Cause.** That release wrote its defaults out, so they looked like the user's choice.

**Fix.** Such a file has the key `freeze_batch_norm_at`. In it, each group of settings that still has the old defaults
is read as "auto". A stored run takes its values from its manifest.

**Limit.** A file that a later release has copied with `--template` lacks that key, and cannot be told from a deliberate
choice. It keeps its values.

**Tests.** `test_defaults_that_the_first_release_wrote_out_do_not_pin_a_new_run` in `tests/cli/test_run_identity.py`.
