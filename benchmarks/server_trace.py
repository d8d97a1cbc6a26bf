"""Times the stages from a round's seal to its commit, on every server.

In the steps of `benchmarks.sync_round`, the first command replaces `pullpush server`. The second prints the table.

    python -m benchmarks.server_trace DIRECTORY --serve cluster.toml --host HOST
    python -m benchmarks.server_trace DIRECTORY --warmup-rounds 5

The hosts' clocks must agree. Times count from the seal, and each cell is the median over the rounds.
"""

import argparse
import collections
import functools
import inspect
import json
import pkgutil
import runpy
import signal
import sys
import time
from pathlib import Path

import numpy as np

from benchmarks.timeline import print_table
from pullpush.config import Config
from pullpush.launcher.processes import stop_processes
from pullpush.launcher.topology import create_server_process

_SEAL, _COMMIT = "Leader: wait for the seal", "Leader: commit"
STAGES = {
    "coordinator": {
        _SEAL: "collector:Collector.wait_for_seal",
        "Leader: weigh": "attempt:Attempt.__init__",
        "Leader: send the plans": "aggregator_links:AggregatorLinks.send_plans",
        "Leader: encode the rule's state": "attempt:Attempt.create_rule_state",
        "Leader: send the rule's state": "state_sender:StateSender.send_state",
        "Leader: prepare on a majority": "replica_group:ReplicaGroup.call_majority",
        "Leader: create the record": "leader:Leader._create_record",
        "Leader: swap the log's head": "commit:_swap_head",
        "Leader: store on a majority": "replica_group:ReplicaGroup.store_on_majority",
        _COMMIT: "leader:commit_record",
        "Leader: open the next round": "collector:Collector.open_round",
    },
    "aggregator": {
        "Aggregator: sum a segment": "reduction:ParameterReduction.sum_segment",
        "Aggregator: sum the buffers": "reduction:ChannelReduction.sum_segment",
        "Owner: receive a site sum": "slice_job:SliceJob.add_site_sum",
        "Owner: combine a segment": "reduction:ParameterReduction.combine_segment",
        "Owner: combine the buffers": "reduction:ChannelReduction.combine_segment",
        "Aggregator: have a slice": "slice_job:SliceJob.wait_for_aggregate",
    },
    "replica": {
        "Replica: fetch the aggregate": "service:receive_aggregate",
        "Replica: store the rule's state": "chain:Chain.prepare_rule_state",
        "Replica: hash the next model": "next_model:NextModel.compute_hash",
        "Replica: write the aggregate": "chain:Store.write_aggregate",
        "Replica: store the record": "chain:Chain._append_record",
    },
}
"""Each role's functions by label. A module is relative to the role's package."""


def trace_stages(role, path):
    """Appends the label, the start and the end of each call of the role's functions to `path`."""
    output = Path(path).open("a", buffering=1)  # noqa: SIM115 - It is open until the server is killed.

    def wrap_function(label, function):
        def write_row(started_at):
            output.write(json.dumps([label, started_at, time.time()]) + "\n")

        @functools.wraps(function)
        def call_function(*arguments, **options):
            started_at, result = time.time(), function(*arguments, **options)
            write_row(started_at)
            return result

        @functools.wraps(function)
        async def await_function(*arguments, **options):
            started_at, result = time.time(), await function(*arguments, **options)
            write_row(started_at)
            return result

        return await_function if inspect.iscoroutinefunction(function) else call_function

    for label, name in STAGES[role].items():
        module, _, attribute_path = name.partition(":")
        parent_name, _, attribute = attribute_path.rpartition(".")
        parent = pkgutil.resolve_name(f"pullpush.server.{role}.{module}:{parent_name}")
        setattr(parent, attribute, wrap_function(label, getattr(parent, attribute)))


def run_server():
    _, role, path, *sys.argv = sys.argv
    trace_stages(role, path)
    runpy.run_module(sys.argv[0], run_name="__main__")


def run_host_servers(options):
    """Runs until SIGTERM, and restarts no server."""
    config, servers = Config.load(options.serve), []
    for name, spec in config.servers.items():
        if spec.host == options.host:
            servers.append(server := create_server_process(config, name, None))
            if spec.role in STAGES:
                script, path = (
                    "from benchmarks.server_trace import *; run_server()",
                    options.directory / f"{name}.stages",
                )
                server.command = [sys.executable, "-c", script, spec.role, str(path), *server.command[-3:]]
            server.start()
    signal.signal(signal.SIGTERM, lambda *_: stop_processes(servers))
    signal.pause()


def print_stages(options):
    calls = collections.defaultdict(list)
    for path in options.directory.rglob("*.stages"):
        for label, *interval in map(json.loads, path.read_text().splitlines()):
            calls[label].append(interval)
    seal_times = np.sort([end for _, end in calls.pop(_SEAL)])
    cells = collections.defaultdict(list)
    for committed_at in sorted(end for _, end in calls[_COMMIT])[options.warmup_rounds :]:
        sealed_at = seal_times[seal_times < committed_at][-1]
        for label, intervals in calls.items():
            starts, ends = (np.array(intervals) - sealed_at).T
            # The window has a margin for the clocks' differences, and for the replica that is not in the majority.
            if (is_inside := (starts > -0.1) & (starts < committed_at - sealed_at + 0.5)).any():
                starts, ends = starts[is_inside], ends[is_inside]
                times = *np.quantile(starts, [0, 0.5]), *np.quantile(ends, [0, 0.5, 0.9, 1])
                cells[label].append([len(starts), 1000 * np.median(ends - starts), *times])
    rows = [[label, *np.median(values, axis=0).tolist()] for label, values in cells.items()]
    rows = [[label, round(count), round(duration), *times] for label, count, duration, *times in rows]
    header = ["Stage", "Calls", "ms each", "First start, s", "50%", "First end", "50%", "90%", "last"]
    print_table(header, sorted(rows, key=lambda row: row[3]))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--serve", type=Path, metavar="CLUSTER_FILE")
    parser.add_argument("--host", help="this host's name in the cluster file")
    parser.add_argument("--warmup-rounds", type=int, default=5)
    options = parser.parse_args()
    (run_host_servers if options.serve else print_stages)(options)


if __name__ == "__main__":
    main()
