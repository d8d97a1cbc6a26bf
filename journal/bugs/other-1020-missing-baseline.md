# OTHER-1020: a missing baseline passed `check`

**Found by** a trial of two nights. The second inherited a relative `gate.baseline_model`, trained all night, and ended with exit code 9.

**Cause.** Only `pullpush run` loaded that file before the training.

**Options.** The expected failure asked `init` to refuse. But `init` creates the directory into which the operator then copies a relative baseline, so that would break the usual order. Pointing the new file at the template's baseline would silently compare with an outdated model.

**Fix.** `check` and `run` call one function, which loads the baseline and fits it to round 0's tensors. That also finds a baseline that lacks new classes. A bundle has no baseline, so `check` skips it there.

**Cost.** An operator whose evaluator runs on another machine needs the file on both.

**Test.** `test_check_reports_a_baseline_that_the_evaluator_could_not_load`.
