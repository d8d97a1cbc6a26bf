"""An edit that moves or removes most replicas at once loses no round. LOSS-30."""

import contextlib
import shutil

import pytest
from msgspec.structs import replace

from harness.clusters import start_array_cluster
from pullpush import Client, ConfigError, save_model
from pullpush.config import Config, RunSettings
from pullpush.launcher.deploy.cluster_plan import ClusterPlan
from pullpush.launcher.deploy.file_submission import record_cluster_file
from pullpush.launcher.local.local_cluster import LocalCluster, list_replica_stores
from pullpush.launcher.topology import create_server_process
from pullpush.protocol import routes
from pullpush.storage.store import Store
from pullpush.transport.certificate_authority import create_credentials
from pullpush.transport.known_servers import KnownServers
from tests.cli.commands import run_pullpush, start_pullpush, wait_until
from tests.cli.test_etcd_identity import call_server
from tests.cli.test_etcd_member import TENSORS, cluster, commit_round, start_all_except, wait_for_message  # noqa: F401
from tests.cli.test_missing_data_directory import cluster_file, start_server  # noqa: F401
from tests.cli.test_stale_servers import SPARE_HOST, save_variant, start_variant
from tests.inspection.histories import truncate_history

# ruff: noqa: F811


def check_waiting(client, problem, names=None):
    def read_decided_statuses():
        statuses = [status for name, status in client.get_replica_statuses().items() if not names or name in names]
        return (
            all(status and (status.is_ready or problem in (status.problem or "")) for status in statuses) and statuses
        )

    assert not any(status.is_ready for status in wait_until(read_decided_statuses))


def check_waiting_until_resume(cluster, problem):
    with Client(cluster.config.path) as client:
        check_waiting(client, problem)
        client.resume(0)
    assert commit_round(cluster) == 1


@pytest.mark.parametrize("kept_name", ["aggregator-0", "replica-0"])
def test_moved_replicas_wait_for_the_rounds_that_they_left_on_the_first_host(cluster, kept_name):
    """Only `kept_name` still uses the first host's data directory, in which replica-0 lacks round 1."""
    wait_until(lambda: all(store.find_last_round() == 1 for store in list_replica_stores(cluster.config)))
    cluster.stop()
    truncate_history(cluster.config.get_data_directory("replica-0"), 0)
    servers = tuple(
        spec if spec.name == kept_name or spec.role == "etcd" else replace(spec, host=SPARE_HOST)
        for spec in cluster.config.document.servers
    )
    first_config = save_variant(cluster, "first.toml", servers=servers)
    record_cluster_file(first_config)
    cluster.processes[kept_name] = create_server_process(first_config, kept_name, cluster.log_directory / "first.log")
    run = replace(cluster.config.run, data_directory="new-data")
    cluster.config = save_variant(cluster, "cluster.toml", servers=servers, run=run)
    cluster.start(wait=False)
    check_waiting_until_resume(cluster, "may have rounds on")


def test_replicas_that_two_edits_have_put_in_place_of_the_first_ones_wait(tmp_path):
    with LocalCluster.create(tmp_path, RunSettings(rounds=9), worker_count=1) as cluster:
        save_model(cluster.config.initial_model_path, TENSORS)
        for names in (["replica-0"], ["replica-1", "replica-2"]):
            servers = [
                replace(spec, name=f"{spec.name}-new") if spec.name in names else spec
                for spec in cluster.config.document.servers
            ]
            cluster.config = save_variant(cluster, "cluster.toml", servers=tuple(servers))
            record_cluster_file(cluster.config)
        create_credentials(cluster.config)
        with LocalCluster(cluster.config, cluster._ports) as renamed:
            renamed.start(wait=False)
            check_waiting_until_resume(renamed, "may have rounds on")


def test_init_refuses_an_edit_that_keeps_no_replica(tmp_path):
    with LocalCluster.create(tmp_path, RunSettings(rounds=9), worker_count=1) as cluster:
        document = cluster.config.document
    (tmp_path / "bundles/first").mkdir(parents=True)
    document.save(tmp_path / "bundles/first/cluster.toml")
    save_variant(
        cluster, "cluster.toml", servers=tuple(replace(spec, name=f"{spec.name}-new") for spec in document.servers)
    )
    with pytest.raises(ConfigError, match="lists none of the replicas replica-0, replica-1, replica-2"):
        ClusterPlan(*[None] * 10).write_or_load(cluster.config.path)


@pytest.mark.parametrize("kept_names", [("aggregator-0",), ("etcd-2",)])
def test_first_bundles_of_a_moved_local_run_wait_for_its_rounds(tmp_path, kept_names):
    with start_array_cluster(tmp_path, TENSORS, RunSettings(rounds=9), use_etcd=True) as cluster:
        commit_round(cluster)
        cluster.stop()
        servers = tuple(
            spec if spec.name in kept_names else replace(spec, host=SPARE_HOST)
            for spec in cluster.config.document.servers
        )
        save_variant(cluster, "cluster.toml", servers=servers)
        run_pullpush("init", cluster.config.path)
        bundle_file = tmp_path / "bundles" / SPARE_HOST / "cluster.toml"
        assert Config.load(bundle_file).run.revision == 1
        with start_bundle(bundle_file.parent), Client(cluster.config.path, timeout_seconds=180) as client:
            check_waiting(client, "may have rounds on")
            client.resume(0)
            assert client.get_head().round == 0


@contextlib.contextmanager
def start_bundle(directory):
    with start_pullpush("server", directory / "cluster.toml") as server:
        yield
        server.terminate()
        server.wait(120)


def move_servers(cluster_file):
    """Returns the bundle of the new host."""
    cluster_file.write_text(cluster_file.read_text().replace("127.0.0.2", "127.0.0.3"))
    shutil.rmtree(cluster_file.with_name("bundles"))
    run_pullpush("init", cluster_file)
    return cluster_file.parent / "bundles/127.0.0.3"


@pytest.mark.parametrize("has_versions", [True, False])
def test_run_with_no_server_on_its_first_host_waits_for_a_copy_of_the_data_directory(cluster_file, has_versions):
    with Client(cluster_file) as client:
        head = client.get_head()
    disk = cluster_file.with_name("data").rename(cluster_file.parents[1] / "disk")
    for path in () if has_versions else cluster_file.parent.glob("credentials/*version*"):
        path.unlink()
    bundle = move_servers(cluster_file)
    run_pullpush("init", cluster_file)
    with Client(cluster_file, timeout_seconds=180) as client:
        with start_bundle(bundle):
            check_waiting(client, "may have rounds on")
            assert "may have rounds on" in run_pullpush("check", cluster_file, expected_code=1).stdout
        shutil.rmtree(bundle / "data")
        disk.rename(bundle / "data")
        with start_bundle(bundle):
            assert client.get_head() == head


def test_moved_cluster_file_with_new_credentials_is_a_new_run(cluster_file):
    for name in ("credentials", "data"):
        shutil.rmtree(cluster_file.with_name(name))
    with start_bundle(move_servers(cluster_file)), Client(cluster_file, timeout_seconds=180) as client:
        assert client.get_head().round == 0


def test_moved_run_waits_while_only_a_minority_of_the_directories_is_copied(cluster_file):
    with Client(cluster_file) as client:
        head = client.get_head()
    disk = cluster_file.with_name("data").rename(cluster_file.parents[1] / "disk")
    lagging, _, current = sorted(disk.glob("replica-*"), key=lambda directory: Store(directory).find_last_round())
    truncate_history(lagging, 1)
    bundle = move_servers(cluster_file)
    shutil.copytree(lagging, bundle / "data" / lagging.name)
    with Client(cluster_file, timeout_seconds=180) as client:
        for _ in range(2):
            with start_bundle(bundle):
                check_waiting(client, "may have rounds on")
        shutil.copytree(current, bundle / "data" / current.name, dirs_exist_ok=True)
        with start_bundle(bundle):
            assert client.get_head() == head


def test_init_refuses_to_add_etcd_to_a_run_that_started_without_it(cluster_file):
    """LOSS-26, LOSS-30"""
    document = Config.load(cluster_file).document
    servers = [replace(spec, host="127.0.0.3") if spec.role == "replica" else spec for spec in document.servers]
    servers.append(replace(servers[0], name="etcd-0", role="etcd", host="127.0.0.3", peer_port=servers[1].port))
    replace(document, servers=tuple(servers)).save(cluster_file)
    assert "fixed at round 0" in run_pullpush("init", cluster_file, expected_code=2).stderr
    assert not (cluster_file.parent / "bundles/127.0.0.3").exists()


def test_restored_replicas_wait_for_one_that_only_an_aggregator_knows(cluster):
    """LOSS-5: only the aggregator's host was not restored from an image."""
    server_list = wait_until(lambda: (known := call_server(cluster, "replica-0", routes.SERVERS)).servers and known)
    cluster.stop()
    added = replace(cluster.config.servers["replica-0"], name="replica-3", host="127.0.0.3")
    config = save_variant(cluster, "newer.toml", run=replace(cluster.config.run, data_directory="other-data"))
    config.resolve_path("other-data").mkdir()
    KnownServers(config, "aggregator").learn_list(
        replace(server_list, position=(0, 9), servers=(*server_list.servers, added))
    )
    start_variant(cluster, config, "aggregator-0")
    wait_for_message(cluster, "variant", "listening")
    start_all_except(cluster, "aggregator-0")
    with Client(cluster.config.path) as client:
        wait_until(lambda: "replica-3" in client.get_replica_statuses())
        check_waiting(client, "waiting for replica-3", ["replica-0", "replica-1", "replica-2"])


def test_resume_continues_a_moved_run_from_a_minority_of_the_directories(cluster_file):
    disk = cluster_file.with_name("data").rename(cluster_file.parents[1] / "disk")
    directory = max(disk.glob("replica-*"), key=lambda directory: Store(directory).find_last_round())
    last_round = Store(directory).find_last_round()
    bundle = move_servers(cluster_file)
    shutil.copytree(directory, bundle / "data" / directory.name)
    with start_bundle(bundle), Client(cluster_file, timeout_seconds=180) as client:
        check_waiting(client, "may have rounds on")
        client.resume(last_round)
        assert client.get_head().round == last_round
