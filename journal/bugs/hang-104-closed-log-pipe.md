# HANG-104: etcd died at its first log line after `ssh` had disconnected

**Found by** the tester of the operator's tools. `server` wrote to a pipe whose reader had gone, and rounds went on. When one of three hosts
then died, etcd on both others ended with SIGPIPE, and the run stopped. No round was lost.

**Cause.** etcd inherited the launcher's output. A Go program dies on a broken standard output, and etcd logs only errors, so its first write comes at a fault.

**Fix.** etcd writes to a pipe of its member, which copies the lines and ignores errors, as the other servers do.

**Cost.** One thread per member.

**Test.** `tests/cli/test_closed_log_pipe.py`.
