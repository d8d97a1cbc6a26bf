"""The irreversible steps that end a long run: a revocation and the final round, each under a fault."""

import time

from harness.faults.archives import complete_archive
from harness.faults.history import Fault
from harness.faults.injector import OVERLAP_PREFIX, inject_fault
from harness.faults.instruments import POINTS
from harness.faults.lost_state import list_single_workers, revoke_worker

FAULTS_AFTER_REVOCATION = ("kill leader", "power loss all at announced", "empty disk on every etcd")


def revoke_worker_before_fault(cluster, generator):
    """Revokes a worker, injects a fault that could lose the revocation, and starts that worker again."""
    name = generator.choice(list_single_workers(cluster))
    kind = generator.choice(FAULTS_AFTER_REVOCATION)
    revoke_worker(cluster, name)
    inject_fault(cluster, generator, kind)
    cluster.kill(name)
    cluster.start(name)
    cluster.wait_for_exit(name)


def finish_run_under_power_loss(cluster, generator):
    """Makes the next round the final one, cuts the servers' power during its commit, and verifies an archive."""
    started_at = time.time()
    coordinators = cluster.get_names("coordinator")
    point = generator.choice(list(POINTS["coordinator"]))
    servers = cluster.get_names("etcd", "replica", "aggregator", "coordinator")
    cluster.kill(*coordinators)
    for name in coordinators:
        cluster.processes[name].control.is_next_round_final = True
    cluster.stop_at_point(generator.choice(coordinators), point)
    cluster.cut_power(*servers)
    cluster.start(*servers)
    cluster.recorder.record(Fault(kind=f"{OVERLAP_PREFIX}final round at {point}", target="all", started_at=started_at))
    cluster.wait_for_run_end()
    complete_archive(cluster)
