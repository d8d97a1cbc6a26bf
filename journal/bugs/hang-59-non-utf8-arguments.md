# HANG-59: an argument that is not UTF-8 gave a traceback

**Found by** a reading of the launcher. `run` crashed on such a word in the training command, and any command crashed when it printed such
a path under a UTF-8 locale.

**Cause.** Python holds these bytes as lone surrogates, which neither JSON nor a strict output stream encodes.

**Fix.** `run` and `demo` refuse an option that `launch.json` would have to store, before they write anything. Paths are printed as their bytes.

**Test.** `test_arguments_that_are_not_utf8_give_no_traceback` in tests/cli/test_launcher_faults.py.
