# WRONG-222: the operator's reader took old files in an absolute data directory for the head

**Found by** a tester's reading of [WRONG-119](wrong-119-stale-mount-point.md)'s fix, and reproduced by the fixer of the operator's tools.

**Cause.** With an absolute `run.data_directory`, the operator's cluster file leads to a one-host run's rounds, but the head markers are beside the bundle's cluster file.

**Fix.** `server` writes its bundle's path into the data directory, and readers look for markers there too.

**Cost.** One small file. The old files name the bundle only if `server` of this release has used them, and the reader needs permission to read the markers.

**Test.** `test_reader_finds_the_head_markers_of_a_bundle_with_an_absolute_data_directory`.
