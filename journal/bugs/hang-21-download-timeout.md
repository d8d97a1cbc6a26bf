# HANG-21: `get_model` ignored its timeout

**Found by** the tester of the core. With the replicas paused during a download, it blocked for minutes.

**Cause.** Every older snapshot was tried in turn, and the deadline was checked only between attempts.

**Fix.** The search ends when a snapshot's record cannot be read. From the deadline on, a read races with a probe of the
replicas, and fails once none answers.

**Rejected.** A plain deadline would end large downloads that make progress.

**Tests.** `test_download_ends_at_the_timeout_if_the_replicas_stop_answering` in
`tests/inspection/test_local_directories.py`.
