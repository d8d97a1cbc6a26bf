"""What a leader has told a majority about the open round outlives a restart that only etcd vouches for. WRONG-89."""

import signal

import numpy as np
import pytest
from msgspec.structs import replace

from pullpush import ArrayWorker, RunFailedError
from pullpush.protocol import routes
from tests.cli.commands import wait_until
from tests.cli.test_etcd_identity import call_server, kill_roles
from tests.cli.test_etcd_member import TENSORS, cluster, remove_disk  # noqa: F401
from tests.cli.test_stale_servers import save_variant

# ruff: noqa: F811


def change_membership(cluster):
    save_variant(cluster, "cluster.toml", run=replace(cluster.config.run, min_local_steps=7))


def fail_run(cluster):
    with pytest.raises(RunFailedError), ArrayWorker(TENSORS, cluster.config.path, index=0) as worker:
        while worker.begin_round():
            worker.parameters[:] = np.nan
            worker.finish_round(500, 1.0)


def wait_for_status(cluster, name, predicate):
    def read_status():
        status = call_server(cluster, name, routes.REPLICA_STATUS)
        return status and status.is_ready and predicate(status) and status

    return wait_until(read_status)


@pytest.mark.parametrize(("change_state", "field"), [(change_membership, "accepted"), (fail_run, "failure")])
def test_emptied_replica_beside_one_that_missed_the_state_keeps_it(cluster, change_state, field):
    wait_for_status(cluster, "replica-2", lambda status: status.head_round == 1)
    cluster.processes["replica-2"].send_signal(signal.SIGSTOP)
    previous = getattr(wait_for_status(cluster, "replica-1", bool), field)
    change_state(cluster)
    wait_for_status(cluster, "replica-1", lambda status: getattr(status, field) != previous)
    kill_roles(cluster, "coordinator")
    cluster.processes["replica-0"].kill()
    # Until the coordinators are killed, a failover can store the same value with a higher ballot.
    expected = getattr(wait_for_status(cluster, "replica-1", bool), field)
    assert expected != previous
    remove_disk(cluster, "replica-1")
    cluster.processes["replica-2"].send_signal(signal.SIGCONT)
    cluster.processes["replica-1"].start()
    assert getattr(wait_for_status(cluster, "replica-1", bool), field) == expected
