"""HANG-104: etcd survives the loss of the reader of its launcher's output."""

import os
import subprocess
import sys

from pullpush.config import RunSettings
from pullpush.launcher.local.local_cluster import LocalCluster

# Like a Go program, a shell dies of SIGPIPE.
ETCD = """#!/bin/sh
[ "$1" = --version ] && echo "etcd Version: 3.4.23" && exit
echo output; echo error >&2; exit 42
"""
MEMBER = """
import sys
from pullpush.config import Config
from pullpush.launcher.etcd import member
member.EtcdMember._wait_for_start = lambda *_: member._StartOptions([])
member.EtcdMonitor.wait_for_stop_reason = lambda _, process: process.wait() and None
sys.exit(member.EtcdMember(Config.load(sys.argv[1]), "etcd-0").run())
"""


def test_output_of_etcd_is_copied_and_a_closed_pipe_does_not_end_it(tmp_path):
    (tmp_path / "etcd").write_text(ETCD)
    (tmp_path / "etcd").chmod(0o755)
    environment = os.environ | {"PATH": f"{tmp_path}:{os.environ['PATH']}"}
    with LocalCluster.create(tmp_path / "run", RunSettings(rounds=1), worker_count=1, use_etcd=True) as cluster:
        command = [sys.executable, "-c", MEMBER, cluster.config.path]
        with subprocess.Popen(command, env=environment, stdout=subprocess.PIPE, stderr=subprocess.STDOUT) as process:
            process.stdout.close()
        assert process.returncode == 42
        assert subprocess.run(command, env=environment, capture_output=True).stderr == b"output\nerror\n"
