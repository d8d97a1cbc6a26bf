"""An audited run of real workers and auditors under random faults, with the history checker.

Its model trains and has no marks, so P3 is checked on the records alone.
"""

import contextlib
import os
import random
import signal
import time
from collections import Counter
from functools import partial

from harness.audited_runs import AUDITED_SETTINGS, AuditedRun
from harness.audited_script import create_model
from harness.faults import checker
from harness.faults.audit_checks import find_audit_violations
from harness.faults.auditor_links import cut_links, install_link_cuts, kill_replays
from harness.faults.disk import summarize_disk
from harness.faults.history import HistoryReader
from harness.faults.membership_checks import check_membership_versions
from harness.faults.workload import run_reader
from harness.torch_training import save_module
from pullpush import Client, load_worker_config
from pullpush.config import RunSettings
from pullpush.launcher.local.local_cluster import LocalCluster

HONEST_BEHAVIOR = {"step_seconds": 0.01, "pause_rate": 0.01, "pause_seconds": 0.8, "divergence_rate": 0.002}
FAULT_WEIGHTS = {"kill worker": 8, "pause worker": 4, "kill leader": 1, "kill server": 1, "kill auditor": 0.5}
AUDIT_FAULTS = ("cut site", "cut worker", "kill replays", "pause auditor", "kill leader", "kill auditor")
"""The faults for which no worker may be blamed. A cut lasts until the next one."""
_RUN = RunSettings(rounds=20_000, local_steps=8, min_local_steps=2, quorum=3, deadline_seconds=0.3, seed=0)
_FAULT_INTERVAL_SECONDS = 2
_READER_INTERVAL_SECONDS = 1.0
_CHECKS = (
    checker.check_durability,
    checker.check_order,
    checker.check_liveness,
    checker.check_coverage,
    check_membership_versions,
)


class AuditedFaultRun:
    """Five workers in two sites, two auditors, two readers and etcd. The workers in `attackers` shift their updates."""

    def __init__(self, run, seed, attackers):
        self.run = run
        self.fault_counts = Counter()
        self._attackers = set(attackers)
        self._generator = random.Random(seed)

    def inject_fault(self, fault=None):
        """Waits for a random time, and then injects `fault`, or a random one."""
        run, generator = self.run, self._generator
        deadline = time.monotonic() + generator.expovariate(1 / _FAULT_INTERVAL_SECONDS)
        run.wait_until(lambda: time.monotonic() > deadline)
        fault = fault or generator.choices(list(FAULT_WEIGHTS), list(FAULT_WEIGHTS.values()))[0]
        self.fault_counts[fault] += 1
        kind = "auditor" if fault.endswith(("auditor", "replays")) else "worker"
        process = generator.choice([process for name, process in run.processes.items() if name.startswith(kind)])
        if fault in ("kill worker", "kill auditor"):
            process.kill()
        elif fault in ("cut site", "cut worker"):
            cut_links(run.config, generator, is_site=fault == "cut site")
        elif fault == "kill replays":
            kill_replays(process.pid, generator, 3)
        elif fault in ("pause worker", "pause auditor") and process.is_alive():
            with contextlib.suppress(ProcessLookupError):
                os.kill(process.pid, signal.SIGSTOP)
                time.sleep(generator.uniform(0.2, 2))
                os.kill(process.pid, signal.SIGCONT)
        elif fault in ("kill leader", "kill server"):
            servers = (*run.config.get_servers("aggregator"), *run.config.get_servers("replica"))
            name = run.client.get_status().leader if fault == "kill leader" else generator.choice(servers).name
            run.cluster.processes[name].kill()
            run.cluster.start()

    def find_violations(self):
        """Kills every process. Returns the violations by the name of their check."""
        run, config = self.run, self.run.config
        run.close()
        time.sleep(2)  # A round that was sealed before the workers ended can still commit.
        records = run.client.get_records()
        for process in run.cluster.processes.values():
            process.kill()
        disks = [summarize_disk(config.get_data_directory(spec.name), None) for spec in config.get_servers("replica")]
        evidence = checker.Evidence(config, HistoryReader(config.resolve_path("history")).read_new_events(), disks)
        violations = {check.__name__: list(check(evidence)) for check in _CHECKS} | find_audit_violations(records)
        events = (event for record in records for event in record.audit_events)
        violations["honest_verdicts"] = [
            event for event in events if event.verdict != "passed" and event.worker not in self._attackers
        ]
        return {name: messages for name, messages in violations.items() if messages}


def _install_link_cuts(index):
    install_link_cuts(load_worker_config(), index)


@contextlib.contextmanager
def start_audited_fault_run(directory, scenario, seed, attackers=(), **options):
    """Yields once an audit has ended. The scenarios are those of audited_script.py."""
    defaults = {"worker_count": 5, "site_count": 2, "auditor_count": 2, "use_etcd": True, "algorithm": AUDITED_SETTINGS}
    honest = HONEST_BEHAVIOR | {"prepare_process": _install_link_cuts}
    behaviors = {"all": honest} | dict.fromkeys(attackers, honest | {"shift": 1e-3})
    with LocalCluster.create(directory, _RUN, **(defaults | options)) as cluster:
        config = cluster.config
        save_module(config.initial_model_path, create_model())
        cluster.start()
        with Client(config.path) as client, contextlib.closing(AuditedRun(cluster, client, scenario, behaviors)) as run:
            for name in ("reader-0", "reader-1"):
                history_directory = config.resolve_path("history")
                run.start_process(name, partial(run_reader, config, history_directory, name, _READER_INTERVAL_SECONDS))
            run.wait_until(lambda: run.events)
            yield AuditedFaultRun(run, seed, attackers)
