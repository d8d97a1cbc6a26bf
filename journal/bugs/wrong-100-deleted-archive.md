# WRONG-100: the exporter reported a deleted archive as `archived`

**Found by** a test of an earlier lead. After an archive was deleted or moved, `pullpush_state` said `archived`, with no round.

**Cause.** `read_overview` treated missing rounds like servers that are down, and returned its initial state.

**Fix.** It raises `ConfigError` for an archive without rounds. The exporter logs the cause, and reports `no-leader` until the archive returns.

**Cost.** None.

**Test.** `test_exporter_does_not_report_a_missing_archive_as_archived` in `tests/inspection/test_exporter_missing_files.py`.
