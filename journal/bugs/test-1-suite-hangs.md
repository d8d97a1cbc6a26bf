# TEST-1: the test suite could run forever

**Found by** the tester of dependencies. With an aggregator killed under them, three tests still ran 100 s after a
timeout of 40 s. The CI run of 4564a81 had one failure, and then no end.

**Cause.** pytest-timeout raises one exception in the test. A `with ThreadPoolExecutor` or `asyncio.run` then joins a
worker, which waits for its cluster without a limit, as it should. The plugin also cancels its timer at any failure, so
the teardown has none.

**Fix.** `harness/watchdog.py` arms `faulthandler` for each collected file, each test with its teardown, and the
interpreter's exit. It needs no GIL, prints every thread's stack and exits with 1. xdist reports the test and starts
another process. `.ci/run` also sends SIGABRT to everything after 60 minutes.

**Rejected on reading.** `timeout_method = "thread"` and pytest's `faulthandler_exit_on_timeout` are both cancelled at a
failure too.

**Not found.** Which test failed in the run of 4564a81 is unknown, since the run printed only its progress marks.

**Test.** `tests/test_watchdog.py`. The tester's three cases now exit with 1 within 63 s. The fix costs the product
nothing.
