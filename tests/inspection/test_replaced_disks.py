"""Replicas whose disks are replaced under the same address, which `init` does not see."""

import asyncio
import contextlib
import signal

import numpy as np
import pytest

from pullpush import ArrayWorker, Client, UnavailableError, save_model
from pullpush.config import Config
from pullpush.launcher.deploy import last_copies
from pullpush.launcher.deploy.host import stop_host
from pullpush.storage.store import Store
from tests.cli.commands import reserve_port_range, run_pullpush, start_pullpush, wait_until
from tests.cli.test_deployment import SERVER_HOSTS
from tests.cli.test_etcd_member import remove_disk
from tests.inspection.test_retention import TENSORS, start_run, train_rounds


def test_stop_waits_until_the_only_copy_of_a_round_is_on_another_host(tmp_path, monkeypatch):
    """LOSS-1250. The other hosts cannot copy round 1 while the first one's file is hidden."""
    cluster_file, hidden_path = tmp_path / "night" / "cluster.toml", tmp_path / "hidden"
    save_model(model_path := tmp_path / "model.safetensors", TENSORS)
    with reserve_port_range() as first_port, contextlib.ExitStack() as stack:
        arguments = [f"--servers={site}={host}" for site, host in zip("abc", SERVER_HOSTS, strict=True)]
        arguments += ["--workers=a=gpu", "--first-port", first_port, "--initial-model", model_path]
        run_pullpush("init", cluster_file, *arguments, "--rounds=9", "--local-steps=1", "--set=run.snapshot_interval=2")
        configs = [Config.load(cluster_file.with_name("bundles") / host / "cluster.toml") for host in SERVER_HOSTS]
        servers = [stack.enter_context(start_pullpush("server", config.path)) for config in configs]
        with ArrayWorker(TENSORS, cluster_file, index=0) as worker:
            for _ in range(4):
                worker.begin_round()
                worker.finish_round(1, 0.1)
        client = stack.enter_context(Client(cluster_file))
        wait_until(lambda: all(status and status.head_round == 4 for status in client.get_replica_statuses().values()))
        assert [stop_host(config, None) for config in configs[1:]] == [["server"]] * 2
        stores = [Store(config.get_data_directory(f"replica-{index}")) for index, config in enumerate(configs)]
        source_path, *copy_paths = (next(store.rounds_directory.glob("00000001.*.aggregate")) for store in stores)
        source_path.rename(hidden_path)
        for config, path in zip(configs[1:], copy_paths, strict=True):
            path.unlink()
            stack.enter_context(start_pullpush("server", config.path))
        for name in ("replica-1", "replica-2"):
            wait_until(lambda name=name: (status := client.get_replica_statuses()[name]) and status.missing_rounds)
        with monkeypatch.context() as patch:
            patch.setattr(last_copies, "COPY_TIMEOUT_SECONDS", 0)
            with pytest.raises(UnavailableError, match="only reachable copy of round 1 "):
                stop_host(configs[0], None)
            assert servers[0].poll() is None and stop_host(configs[2], None) == ["server"]
            asyncio.run(last_copies.wait_for_other_copies(configs[0], {SERVER_HOSTS[0]}))  # The third host may have it.
        monkeypatch.setattr(last_copies, "log_event", lambda _: hidden_path.rename(source_path))
        assert stop_host(configs[0], None) == ["server"] and copy_paths[0].read_bytes() == source_path.read_bytes()
        assert "Stopped: server" in run_pullpush("stop", configs[1].path).stdout  # No other host answers.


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
