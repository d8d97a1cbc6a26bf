"""A full disk shows as one, and the run goes on once there is space."""

import psutil
from prometheus_client.parser import text_string_to_metric_families

from harness.faults.checker import find_violations
from harness.faults.cluster import FaultCluster
from tests.inspection.commands import read_json, run_command

# Mounting a small file system needs privileges, so the member finds no space while the file in argv[1] exists.
RUN_MEMBER_ON_MARKED_DISK = """
import os, runpy, shutil, sys
marker = sys.argv.pop(1)
disk_usage = shutil.disk_usage
shutil.disk_usage = lambda path: disk_usage(path)._replace(free=0) if os.path.exists(marker) else disk_usage(path)
runpy.run_module("pullpush.launcher.etcd.member", run_name="__main__")
"""


def wait_for_pause(cluster, full_names, cause):
    def is_reported():
        status = read_json("status", cluster.config.path)
        return (status["state"], status["full_disks"]) == ("paused", full_names) and cause in status["reason"]

    cluster.wait_until(is_reported, f"status names the disks of {full_names}")
    assert f"Full disk   {', '.join(full_names)}\n" in run_command("status", cluster.config.path)
    families = {
        family.name: family for family in text_string_to_metric_families(run_command("metrics", cluster.config.path))
    }
    assert [sample.labels["server"] for sample in families["pullpush_disk_full"].samples if sample.value] == full_names
    assert [sample.labels["state"] for sample in families["pullpush_state"].samples if sample.value] == ["paused"]


def wait_for_recovery(cluster):
    cluster.wait_for_rounds(2)
    cluster.wait_until_healthy()
    assert read_json("status", cluster.config.path)["full_disks"] == []
    assert find_violations(cluster.collect_evidence()) == {}


def test_full_disks_of_most_replicas(tmp_path):
    names = ["replica-0", "replica-2"]
    with FaultCluster(tmp_path, workers_per_site=1) as cluster:
        cluster.start_all()
        for name in names:
            cluster.processes[name].control.is_disk_full = True
        wait_for_pause(cluster, names, "No space left on device")
        for name in names:
            cluster.processes[name].control.is_disk_full = False
        wait_for_recovery(cluster)


def test_full_disks_of_most_etcd_members(tmp_path):
    names = ["etcd-0", "etcd-2"]
    marker = tmp_path / "full"
    with FaultCluster(tmp_path, workers_per_site=1) as cluster:
        for name in names:
            cluster.processes[name].command[2:4] = ["-c", RUN_MEMBER_ON_MARKED_DISK, str(marker)]
        cluster.start_all()
        marker.touch()
        for name in names:
            (etcd,) = psutil.Process(cluster.processes[name].pid).children()
            etcd.rlimit(psutil.RLIMIT_FSIZE, (0, 0))
        wait_for_pause(cluster, names, "the disk of etcd-0, etcd-2 is full")
        marker.unlink()
        wait_for_recovery(cluster)
