"""Real servers, workers and auditors, with `audited_script.py` as the training script."""

import contextlib
import multiprocessing
import os
import sys
import time
from collections import Counter
from functools import partial

import torch
from msgspec.structs import replace

from harness import audited_script
from harness.clusters import LARGE_RUN_SETTINGS
from harness.torch_training import start_cluster
from pullpush import Client
from pullpush.auditor.service import run_auditor
from pullpush.config import RunSettings
from pullpush.launcher.local.local_cluster import LocalCluster
from pullpush.launcher.topology import get_worker_environment

AUDITED_SETTINGS = replace(LARGE_RUN_SETTINGS, rule="audited")


def _run_function(function, variables, log_path):
    os.dup2(log := os.open(log_path, os.O_WRONLY | os.O_CREAT | os.O_APPEND), 1)
    os.dup2(log, 2)
    os.environ.update(variables)
    multiprocessing.set_start_method("fork", force=True)
    torch.set_num_threads(int(variables["OMP_NUM_THREADS"]))
    function()


def _run_command(command):
    os.execv(command[0], command)


class AuditedRun:
    """`poll` restarts failed processes, unless they are convicted. `script` is a scenario or a command."""

    def __init__(self, cluster, client, script, behaviors):
        self.cluster, self.config, self.client = cluster, cluster.config, client
        self.processes = {}
        self.start_counts = Counter()
        self.events = []
        self.records = []
        self._starts = {}
        self._context = multiprocessing.get_context("forkserver")  # Importing torch takes longer than most tests.
        self._context.set_forkserver_preload([__name__, "torch._dynamo", "torch._inductor.config"])
        is_command = not isinstance(script, str)
        for name in self.config.auditors:
            command = [sys.executable, "-m", "pullpush.auditor", str(self.config.path), name, "--", *script]
            function = partial(run_auditor, self.config, name, partial(audited_script.train, script, {}))
            self._starts[name] = partial(_run_command, command) if is_command else function, {}
        for index in range(self.config.worker_count):
            function = partial(audited_script.train, script, behaviors.get(index, behaviors.get("all", {})), index)
            variables = get_worker_environment(self.config, index, [index])
            self._starts[f"worker-{index}"] = partial(_run_command, script) if is_command else function, variables

    def read_log(self, name):
        path = self.config.path.parent / f"{name}.log"
        return path.read_text() if path.exists() else ""

    def start_process(self, name, function=None, **variables):
        own_function, own_variables = self._starts.get(name, (None, {}))
        function = function or own_function
        variables = own_variables | {"OMP_NUM_THREADS": "1"} | variables
        arguments = function, variables, self.config.path.parent / f"{name}.log"
        self.processes[name] = process = self._context.Process(target=_run_function, args=arguments)
        process.start()
        self.start_counts[name] += 1
        return process

    def poll(self):
        convicted_hosts = {event.host for event in self.events if event.verdict == "convicted"}
        for name in self._starts:
            if name not in convicted_hosts and (name not in self.processes or self.processes[name].exitcode):
                self.start_process(name)
        records = self.client.get_records(len(self.records))
        self.records += records
        self.events += [event for record in records for event in record.audit_events]

    def wait_until(self, is_done, timeout_seconds=100):
        deadline = time.monotonic() + timeout_seconds
        while not is_done():
            assert time.monotonic() < deadline, self.describe_state()
            self.poll()
            time.sleep(0.1)

    def describe_state(self):
        logs = (f"{name}: {self.read_log(name)[-1500:]}" for name in self.processes)
        return "\n".join([str(self.count_verdicts()), *logs])

    def count_verdicts(self, worker=None):
        return Counter(event.verdict for event in self.events if worker in (None, event.worker))

    def close(self):
        for process in self.processes.values():
            process.kill()
            process.join()


@contextlib.contextmanager
def start_audited_run(directory, script, behaviors=(), *, model=None, **options):
    """The run is long enough never to end. `options` are those of `start_cluster`."""
    defaults = {"worker_count": 2, "auditor_count": 1, "rounds": 5000, "local_steps": 8, "algorithm": AUDITED_SETTINGS}
    model = model or audited_script.create_model()
    with (
        start_cluster(directory, model, **(defaults | options)) as cluster,
        Client(cluster.config.path) as client,
        contextlib.closing(AuditedRun(cluster, client, script, dict(behaviors))) as run,
    ):
        yield run


def create_config(directory, local_steps=8, rounds=5000):
    """Returns the cluster file of an audited run of three workers, whose servers are not started."""
    run = RunSettings(rounds=rounds, local_steps=local_steps)
    with LocalCluster.create(directory, run, worker_count=3, auditor_count=1, algorithm=AUDITED_SETTINGS) as cluster:
        return cluster.config
