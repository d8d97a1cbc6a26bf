"""Settings that every test and every process that a test starts inherits."""

import os
from pathlib import Path

os.environ["OMP_NUM_THREADS"] = "1"
# Where `make test` unpacks etcd and SeaweedFS, so that a bare `pytest` finds them too.
for directory in ("etcd/usr/bin", "seaweedfs/bin"):
    os.environ["PATH"] += os.pathsep + str(Path(__file__).parent / ".tools" / directory)

pytest_plugins = ["harness.watchdog"]
