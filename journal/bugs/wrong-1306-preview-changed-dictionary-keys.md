# WRONG-1306: a scheduler's preview changed modules that were a dictionary's keys

**Found by** a test of WRONG-1058's fix, before its release. A scheduler looped over `{module: step}` to end dropout at step 80, and it ended at step 20.

**Cause.** The isolated copy of a dictionary kept the real keys, and that of an object array the real items.

**Fix.** Keys are copied like values. An object array gets a stand-in, which cannot be iterated, so such a scheduler has no preview.

**Test.** `test_preview_changes_no_module_that_is_a_key_of_a_dictionary`.
