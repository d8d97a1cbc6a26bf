"""`status` and the local launcher count replicas by the run's records, whatever the cluster file lists."""

import json
import shutil

import pytest
from msgspec.structs import replace

from pullpush.config import Config
from pullpush.errors import CrashLoopError
from pullpush.launcher.local.local_cluster import LocalCluster
from pullpush.launcher.local.local_run import check_servers
from pullpush.launcher.local.ports import PortReservations
from pullpush.launcher.local.stored_heads import has_stored_final_round
from pullpush.storage.store import Store
from tests.cli.commands import SCRIPT, run_pullpush, wait_until


@pytest.fixture(scope="module")
def finished_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("membership") / "run"
    run_pullpush("run", "--workers=1", "--rounds=2", "--no-etcd", "--output-directory", directory, "--", *SCRIPT)
    return directory


@pytest.fixture
def config(finished_directory, tmp_path):
    """A finished run whose three replicas all hold the final round."""
    config = Config.load(shutil.copytree(finished_directory, tmp_path / "run") / "cluster.toml")
    directories = [config.get_data_directory(server.name) for server in config.get_servers("replica")]
    newest = max(directories, key=lambda directory: Store(directory).find_last_round())
    for directory in set(directories) - {newest}:
        shutil.copytree(newest / "rounds", directory / "rounds", dirs_exist_ok=True)
    return config


@pytest.fixture
def ports():
    ports = PortReservations()
    yield ports
    ports.close()


def list_replicas(config, ports, replica_count):
    """Returns a second cluster file of the run, which lists the first `replica_count` replicas of seven."""
    replicas = config.get_servers("replica")
    replicas += [replace(replicas[0], name=f"replica-{index}", port=ports.allocate_port()) for index in range(3, 7)]
    others = [server for server in config.servers.values() if server.role != "replica"]
    document = replace(config.document, servers=(*others, *replicas[:replica_count]))
    document.save(config.resolve_path("edited.toml"))
    return Config.load(config.resolve_path("edited.toml"))


@pytest.mark.parametrize("replica_count", [1, 7])
def test_finished_run_stays_finished_when_the_file_lists_other_replicas(config, ports, replica_count):
    assert has_stored_final_round(list_replicas(config, ports, replica_count))


def test_final_round_on_a_recorded_minority_is_not_finished(config, ports):
    for name in ("replica-1", "replica-2"):
        Store(config.get_data_directory(name)).get_path(2, "record").unlink()
    assert not has_stored_final_round(list_replicas(config, ports, 1))


def test_launcher_gives_up_only_without_a_majority_of_the_recorded_replicas(config, ports):
    edited = list_replicas(config, ports, 7)
    check_servers(edited, {f"replica-{index}": "a new replica failed" for index in range(3, 7)})
    with pytest.raises(CrashLoopError, match="a member failed"):
        check_servers(edited, {"replica-0": "a member failed", "replica-1": "a member failed"})


def test_status_counts_the_recorded_replicas(config, ports):
    with LocalCluster.resume(config) as cluster:
        cluster.start()
        wait_until(lambda: json.loads(run_pullpush("status", config.path, "--json").stdout)["committed_at"])
        cluster.processes["coordinator-0"].kill()
        status = json.loads(run_pullpush("status", list_replicas(cluster.config, ports, 7).path, "--json").stdout)
        assert (status["state"], status["round"]) == ("finished", 2)
        text = run_pullpush("status", list_replicas(cluster.config, ports, 1).path).stdout
        assert "replica-1: a member of the run, but not in" in text
        assert "finished" not in text
