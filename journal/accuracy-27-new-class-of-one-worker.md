# ACCURACY-27: with f = 0, a warm start never learns one worker's new class

**Found by** the retester of training. Four workers continued a model of seven classes, and only worker 0 held the eighth. It ended at 0%, against 95% under the rule `mean`.

**Cause.** With f = 0, an update is still clipped to 1.25 times the second largest norm. The other workers have converged, so worker 0 keeps 6 to 8% of its weight.

**Open.** No fix was run. That clip is a small fleet's only protection against one broken machine, whose update is just as long and as persistent if its labels are wrong.
Skipping the clip for a `byzantine_fraction` of 0 would only duplicate the rule `mean`, which the manual now names as the remedy.

**Test.** `test_new_class_of_one_worker_keeps_its_weight_if_f_is_zero` is expected to fail.
