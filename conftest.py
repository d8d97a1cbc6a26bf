"""Settings that every test and every process that a test starts inherits."""

import os
from pathlib import Path

os.environ["OMP_NUM_THREADS"] = "1"
# Where `make test` unpacks etcd, so that a bare `pytest` finds it too.
os.environ["PATH"] += os.pathsep + str(Path(__file__).parent / ".tools" / "etcd" / "usr" / "bin")

pytest_plugins = ["harness.watchdog"]
