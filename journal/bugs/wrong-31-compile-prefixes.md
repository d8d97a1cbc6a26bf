# WRONG-31: new runs kept `_orig_mod`

The tester of the operator's tools started a run from an export of 0.1.0 without a command, and its exports did not load into the uncompiled module. `write_initial_model` kept the export's names. It now removes the prefixes, also from ties.

Test: tests/cli/test_first_release_inputs.py.
