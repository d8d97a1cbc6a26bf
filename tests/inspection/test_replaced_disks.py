"""Replicas whose disks are replaced under the same address, which no command checks."""

import signal

import numpy as np
import pytest

from pullpush import Client, UnavailableError
from tests.cli.test_etcd_member import remove_disk
from tests.inspection.test_retention import start_run, train_rounds


@pytest.mark.xfail(strict=True, raises=UnavailableError, reason="LOSS-1250: no process takes part in erasing a disk")
def test_round_survives_a_second_replacement_during_the_first_copy(tmp_path):
    """Round 1 is on two of three replicas. The first replacement cannot copy it, since its source is paused."""
    with start_run(tmp_path) as (cluster, client):
        client.get_head()
        cluster.processes["replica-2"].kill()
        train_rounds(cluster, 6)
        expected = client.get_model(1)
        cluster.processes["replica-1"].send_signal(signal.SIGSTOP)
        for name in ("replica-0", "replica-1"):
            remove_disk(cluster, name)
            cluster.processes[name].start()
        cluster.processes["replica-2"].start()
        with Client(cluster.config.path, timeout_seconds=5) as reader:
            np.testing.assert_equal(reader.get_model(1), expected)
