"""Injects faults into a cluster, waits for what each must or must not do, and records them."""

import contextlib
import time

from harness.faults.catalog import KINDS
from harness.faults.checker import is_cause_named
from harness.faults.history import Fault, StatusRead
from harness.faults.worker_changes import wait_for_quorum
from pullpush import Client

OVERLAP_PREFIX = "overlapping: "
_OUTAGES = ("quorum", "storage", "currency")


@contextlib.contextmanager
def _hold_fault(cluster, generator, name, *, is_overlapping):
    kind = KINDS[name]
    started_at = time.time()
    fault = Fault(
        kind=OVERLAP_PREFIX + name if is_overlapping else name,
        target="",
        started_at=started_at,
        lost_copy_count=kind.lost_copy_count,
    )
    try:
        with kind.inject(cluster, generator) as fault.target:
            if kind.blocks in _OUTAGES and not is_overlapping:
                fault.outage = kind.blocks
                fault.started_at = time.time()
            yield
            fault.time = time.time()
    finally:
        cluster.recorder.record(fault)


def _prepare_faults(cluster, generator, names):
    if any(KINDS[name].lost_copy_count or KINDS[name].needs_backup for name in names):
        cluster.wait_for_repairs()
    if any(KINDS[name].needs_backup for name in names):
        cluster.back_up_disks(*cluster.get_names("replica", "etcd"))
        cluster.wait_for_rounds(generator.randint(2, 8))


def _wait_for_recovery(cluster):
    cluster.run_deferred_steps()
    cluster.wait_for_rounds(2)
    cluster.wait_until_healthy()
    wait_for_quorum(cluster)


def _wait_until_absent_replica_is_named(cluster):
    absent_names = [name for name in cluster.get_names("replica") if not cluster.processes[name].is_running]
    with Client(cluster.config.path) as client:

        def is_named():
            problems = [status.problem or "" for status in client.get_replica_statuses().values() if status]
            return any(all(f" {name}," in problem for name in absent_names) for problem in problems)

        cluster.wait_until(is_named, f"a replica's status names {absent_names}")


def inject_fault(cluster, generator, name, extra_seconds=0.0):
    """Holds one fault until three rounds commit despite it or the run pauses, and `extra_seconds` more. Heals it."""
    blocks = KINDS[name].blocks
    _prepare_faults(cluster, generator, [name])
    with _hold_fault(cluster, generator, name, is_overlapping=False):
        if blocks is None:
            cluster.wait_for_rounds(3)
        elif blocks == "currency":
            _wait_until_absent_replica_is_named(cluster)
            time.sleep(generator.uniform(3, 8))
        elif blocks in _OUTAGES:
            time.sleep(2)
            cluster.wait_for_event(
                StatusRead, lambda status: is_cause_named(status, blocks), "the status names the cause"
            )
        else:
            time.sleep(generator.uniform(0, 4))
        time.sleep(extra_seconds)
    _wait_for_recovery(cluster)


def inject_overlapping_faults(cluster, generator, names):
    """Injects faults a moment apart and heals them in random order. Only the first may need a healthy cluster."""
    _prepare_faults(cluster, generator, names)
    stacks = []
    cluster.has_other_faults = True
    for name in names:
        stacks.append(contextlib.ExitStack())
        stacks[-1].enter_context(_hold_fault(cluster, generator, name, is_overlapping=True))
        time.sleep(generator.uniform(0, 1))
    for stack in generator.sample(stacks, len(stacks)):
        time.sleep(generator.uniform(0, 2))
        stack.close()
    _wait_for_recovery(cluster)
    cluster.has_other_faults = False
