# HANG-182: the exporter exited at a stopped run's damaged record

**Found by** a tester's reading of the code, and reproduced by the fixer of the operator's tools.
With every copy of the head's record damaged, the collector's refresh raised IntegrityError, which ends `pullpush metrics`.

**Cause.** It tolerated that error only for an archive.

**Fix.** For any run, a running exporter prints the cause and serves only `no-leader` until the run is readable.

**Cost.** None.

**Test.** `test_exporter_of_a_stopped_run_outlives_a_damaged_record`.
