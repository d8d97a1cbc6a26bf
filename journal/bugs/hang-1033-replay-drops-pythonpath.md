# HANG-1033: replays lost the first entry of `PYTHONPATH`

**Found** by a reading of Python's options, and then shown on real processes: `check` passed, the auditor exited with `ModuleNotFoundError`, and the run waited before round 1.

**Cause.** The fork server overwrote `sys.path[0]` with the script's directory. The auditor runs with `-P`, so that entry was the first of `PYTHONPATH`. `check` runs without `-P`.

**Fix.** A fork gets exactly the path of a new interpreter, with or without `-P` and `PYTHONSAFEPATH`. Starting a new interpreter for each replay would be exact too, but costs the seconds of importing torch.
The fork server also preloaded libraries from its own path, which hid a script's own copy of, say, timm. It now uses the path that the self-test recorded. Neither change has a cost.

**Tests.** `test_forked_script_has_the_import_path_of_a_new_interpreter` and `test_fork_server_preloads_the_library_that_the_script_imports` in tests/auditor/test_replay_parity.py.
