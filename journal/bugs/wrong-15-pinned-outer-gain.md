# WRONG-15: files of 0.1.0 pinned the outer gain in new runs

**Found by** a reading of the upgrade steps. A new run from such a file or template got a gain of 8.7 whatever its size.

**Cause.** That release wrote its defaults out, so they looked like the user's choice.

**Fix.** Such a file has the key `freeze_batch_norm_at`. In it, each group of settings that still has the old defaults
is read as "auto". A stored run takes its values from its manifest.

A file that f832a16 copied with `--template` lacks that key. It has every key of `[algorithm]` and no "auto", and at least two of the
three groups at the old defaults; such a file is read the same way. Files of this release start with `format_version = 2`, so
the same values in them stay a deliberate choice.

**Cost.** Someone who typed exactly those values into a file that f832a16 wrote must add that line to keep them.

**Tests.** `test_defaults_that_the_first_release_wrote_out_*` in `tests/cli/test_run_identity.py`, and
`test_defaults_that_a_template_copied_*` in `tests/cli/test_first_release_inputs.py`.
