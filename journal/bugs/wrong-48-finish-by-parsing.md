# WRONG-48: `--finish-by` misread some times

**Found by** a reading of the parser. `2030-01-31T06.30` meant 06:00:00.3, and `2030-01-31+01:00` meant 01:00. On the nights of a
daylight-saving change, `02:30` was an hour off, was refused as past, or meant the next day.

**Cause.** `fromisoformat` takes a fraction after any field and any character as the separator. A local time was given one offset.

**Fix.** Both forms are refused. A repeated time means its next occurrence, and a skipped one the moment of the change. Refusing the
skipped one would fail a nightly job once a year.

**Tests.** `test_finish_by_inside_a_change_of_daylight_saving` and `test_bad_finish_by_is_refused` in tests/cli/test_launcher_parts.py.
