"""Times what an operator waits for, on one machine: start-up, joining, the read commands and a replica's catch-up.

python -m benchmarks.operations --parameters 14000 --tensors 6 --rounds 2000
"""

import argparse
import contextlib
import shutil
import subprocess
import tempfile
import time
from pathlib import Path

import pullpush
from benchmarks.replica_catch_up import PULLPUSH, wait_for_replica
from benchmarks.sync_workload import create_tensors, start_workers, wait_for_workers
from pullpush.config import RunSettings
from pullpush.launcher.local.local_cluster import LocalCluster


@contextlib.contextmanager
def measure_seconds(name):
    started_at = time.monotonic()
    yield
    print(f"{name}_seconds {time.monotonic() - started_at:.2f}", flush=True)


def run_command(*arguments):
    subprocess.run([*PULLPUSH, *map(str, arguments)], check=True, stdout=subprocess.DEVNULL)


def measure_operations(options, cluster, directory):
    tensors, specs = create_tensors(options)
    path = cluster.config.path
    pullpush.save_model(cluster.config.initial_model_path, tensors, specs)
    with pullpush.Client(path, timeout_seconds=600) as client:
        with measure_seconds("start_to_round_0"):
            cluster.start()
            client.get_head()
        with measure_seconds("all_rounds"):
            wait_for_workers(start_workers(options, cluster.config, range(cluster.config.worker_count)))
        with measure_seconds("join"):
            pullpush.ArrayWorker(tensors, path, specs=specs, index=0).close()
        for command in ("status", "log", "verify"):
            with measure_seconds(command):
                run_command(command, path)
        with measure_seconds("export_old_round"):
            run_command("export", path, "--round", options.rounds - 1, "--output", directory / "old.safetensors")
        archive = directory / "archive"
        for name in ("archive", "archive_again"):
            with measure_seconds(name):
                run_command("archive", path, archive)
        with measure_seconds("verify_archive"):
            run_command("verify", archive)
        with measure_seconds("export_from_archive"):
            run_command("export", archive, "--output", directory / "model.safetensors")
        cluster.processes["replica-2"].kill()
        shutil.rmtree(cluster.config.get_data_directory("replica-2"))
        with measure_seconds("replica_complete"):
            with measure_seconds("replica_ready"):
                cluster.start()
                assert wait_for_replica(client, "replica-2", lambda _: True).head_round == options.rounds
            wait_for_replica(client, "replica-2", lambda status: not status.missing_round_count)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--parameters", type=int, default=25_000_000)
    parser.add_argument("--tensors", type=int, default=161)
    parser.add_argument("--rounds", type=int, default=31, help="31 leaves the longest replay after a snapshot")
    parser.set_defaults(compute_seconds=0.0, stragglers=False, together=False, trace=False, seed=0)
    parser.set_defaults(slow_site=None, torch=False, join_after_seconds=None)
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
