"""Times what an operator waits for, on one machine: start-up, joining, the read commands and a replica's catch-up.

python -m benchmarks.operations --parameters 14000 --tensors 6 --rounds 2000
"""

import argparse
import contextlib
import os
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import pullpush
from benchmarks.sync_workload import WorkerProcesses, create_tensors
from pullpush.config import RunSettings
from pullpush.launcher.local.local_cluster import LocalCluster


@contextlib.contextmanager
def measure_seconds(name):
    """The CPU time is that of this process and the commands, without the servers."""
    started_at, initial_cpu_seconds = time.monotonic(), sum(os.times()[:4])
    yield
    cpu_seconds = sum(os.times()[:4]) - initial_cpu_seconds
    print(f"{name}_seconds {time.monotonic() - started_at:.2f} cpu_seconds {cpu_seconds:.2f}", flush=True)


def run_command(*arguments):
    subprocess.run([sys.executable, "-m", "pullpush.cli", *map(str, arguments)], check=True, stdout=subprocess.DEVNULL)


def wait_for_catch_up(client, name, round_number):
    while True:
        status = client.get_replica_statuses()[name]
        if status and status.is_ready:
            break
        time.sleep(0.05)
    assert status.head.round == round_number


def measure_operations(options, cluster, directory):
    tensors, specs = create_tensors(options)
    path = cluster.config.path
    pullpush.save_model(cluster.config.initial_model_path, tensors, specs)
    with pullpush.Client(path, timeout_seconds=600) as client:
        with measure_seconds("start_to_round_0"):
            cluster.start()
            client.get_head()
        with measure_seconds("all_rounds"):
            WorkerProcesses(options, cluster.config, range(cluster.config.worker_count)).wait_for_figures(0)
        with measure_seconds("join"):
            pullpush.ArrayWorker(tensors, path, specs=specs, index=0).close()
        for command in ("status", "log", "verify"):
            with measure_seconds(command):
                run_command(command, path)
        with measure_seconds("export_old_round"):
            run_command("export", path, "--round", options.rounds - 1, "--output", directory / "old.safetensors")
        with measure_seconds("export"):
            run_command("export", path, "--output", directory / "model.safetensors")
        for name in ("archive", "archive_again"):
            with measure_seconds(name):
                run_command("archive", path, directory / "archive")
        with measure_seconds("verify_archive"):
            run_command("verify", directory / "archive")
        cluster.processes["replica-2"].kill()
        shutil.rmtree(cluster.config.get_data_directory("replica-2"))
        with measure_seconds("replica_catch_up"):
            cluster.start()
            wait_for_catch_up(client, "replica-2", options.rounds)
        with measure_seconds("archive_and_delete"):
            run_command("archive", path, directory / "archive", "--keep-rounds", 1)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--parameters", type=int, default=25_000_000)
    parser.add_argument("--tensors", type=int, default=161)
    parser.add_argument("--rounds", type=int, default=31, help="31 leaves the longest replay after a snapshot")
    parser.set_defaults(compute_seconds=0.0, stragglers=False, together=False, resnet=False, seed=0)
    parser.set_defaults(slow_site=None, join_after_seconds=None, trace=None)
    options = parser.parse_args()
    run = RunSettings(rounds=options.rounds)
    use_etcd = bool(shutil.which("etcd"))
    with (
        tempfile.TemporaryDirectory() as directory,
        LocalCluster.create(Path(directory), run, worker_count=4, site_count=4, use_etcd=use_etcd) as cluster,
    ):
        measure_operations(options, cluster, Path(directory))


if __name__ == "__main__":
    main()
