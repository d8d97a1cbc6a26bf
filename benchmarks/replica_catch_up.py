"""Empties one replica of a running cluster, and times its return. It deletes that replica's directory.

Start a run as `benchmarks.sync_round` describes, and then, on the replica's host:

    python -m benchmarks.replica_catch_up cluster.toml replica-2

All servers of the host are restarted, as on a replaced machine, and keep running afterwards.
"""

import argparse
import json
import shutil
import statistics
import subprocess
import sys
import time

import pullpush

PULLPUSH = [sys.executable, "-m", "pullpush.cli"]
COMPARED_ROUNDS = 10


def wait_for_replica(client, name, predicate):
    """Returns the first status of a ready replica for which `predicate` holds."""
    while True:
        status = client.get_replica_statuses()[name]
        if status and status.is_ready and predicate(status):
            return status
        time.sleep(0.05)


def get_median_sync_seconds(client, rounds):
    seconds = [entry.sync_seconds for entry in client.get_timings() if entry.round in rounds and entry.sync_seconds]
    return round(statistics.median(seconds), 3) if seconds else None


def measure_catch_up(client, name):
    config = client.config
    host_arguments = [str(config.path), "--host", config.servers[name].host]
    subprocess.run([*PULLPUSH, "stop", *host_arguments], check=True, stdout=subprocess.DEVNULL)
    shutil.rmtree(config.get_data_directory(name))
    figures = {"round": client.get_head().round}
    started_at = time.monotonic()
    with config.resolve_path("server.log").open("ab") as log:
        subprocess.Popen([*PULLPUSH, "server", *host_arguments], stdout=log, stderr=log, start_new_session=True)
    while not client.get_replica_statuses()[name]:
        time.sleep(0.05)
    figures["answering_seconds"] = round(time.monotonic() - started_at, 2)
    ready_round = wait_for_replica(client, name, lambda _: True).head_round
    figures["ready_seconds"] = round(time.monotonic() - started_at, 2)
    last_round = wait_for_replica(client, name, lambda status: not status.missing_round_count).head_round
    figures["complete_seconds"] = round(time.monotonic() - started_at, 2)
    wait_for_replica(
        client, name, lambda status: status.head.commit.is_final or status.head_round > last_round + COMPARED_ROUNDS
    )
    figures["sync_seconds_while_copying"] = get_median_sync_seconds(client, range(ready_round + 2, last_round + 1))
    later_rounds = range(last_round + 1, last_round + 1 + COMPARED_ROUNDS)
    figures["sync_seconds_afterwards"] = get_median_sync_seconds(client, later_rounds)
    return figures


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("cluster_file")
    parser.add_argument("replica")
    options = parser.parse_args()
    with pullpush.Client(options.cluster_file) as client:
        print(json.dumps(measure_catch_up(client, options.replica)))


if __name__ == "__main__":
    main()
