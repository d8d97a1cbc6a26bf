"""LOSS-34 and LOSS-60 to LOSS-63: an old or empty directory of a moved run does not end the wait for the others."""

import contextlib
import shutil
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from pullpush import Client, save_model
from pullpush.config import Config
from pullpush.launcher.local.ports import PortReservations
from pullpush.protocol.messages import ReplicaStatus
from pullpush.protocol.records import NO_RESUMPTION, Resumption
from pullpush.protocol.replica_view import ReplicaView
from pullpush.server.replica.readiness_proofs import find_missing_proof
from pullpush.storage.store import Store
from tests.cli.commands import wait_until
from tests.cli.test_etcd_member import TENSORS, commit_round
from tests.cli.test_missing_data_directory import start_server
from tests.cli.test_run_identity import init_options  # noqa: F401
from tests.cli.test_unlisted_rounds import check_waiting, start_bundle
from tests.inspection.commands import run_command
from tests.server.test_history_order import RECORDS

# ruff: noqa: F811


def rename_hosts(path, old_name, new_name):
    path.write_text(path.read_text().replace(f'"{old_name}', f'"{new_name}'))
    run_command("init", path)
    return Config.load(path)


@pytest.fixture
def moved_file(tmp_path, init_options):
    path = tmp_path / "night" / "cluster.toml"
    run_command("init", path, "--servers", "a=old-1,old-2,old-3", *init_options[2:])
    return rename_hosts(path, "old-", "new-").path


def find_proof_problem(config, head, ready_move_counts, resumption=NO_RESUMPTION):
    """Returns why restarted replicas with the entries of `config` wait. Only those with a count have `head`."""
    statuses = {
        f"replica-{index}": ReplicaStatus(
            None if count is None else head,
            False,
            None,
            0,
            resumption=resumption,
            ready_move_count=count,
            listed_servers=config.document.servers,
        )
        for index, count in enumerate(ready_move_counts)
    }
    return find_missing_proof(ReplicaView(config, statuses), None)


def test_listing_one_former_host_again_does_not_end_the_wait(moved_file):
    rename_hosts(moved_file, "new-3", "old-3")
    config = Config.load(moved_file.parent / "bundles/old-3/cluster.toml")
    for head in (None, RECORDS[5]):
        assert "may have rounds on" in find_proof_problem(config, head, [None, None, 0])
    assert find_proof_problem(config, RECORDS[5], [0, 0, None]) is None


def test_resumption_from_before_the_move_does_not_end_the_wait(moved_file):
    config = Config.load(moved_file.parent / "bundles/new-1/cluster.toml")
    assert "after round 5" in find_proof_problem(config, RECORDS[5], [0, None, None], Resumption(7, 5, 0, frozenset()))


@pytest.mark.parametrize(
    ("moved_count", "head", "ready_move_counts", "must_wait"),
    [
        pytest.param(2, None, [None, None, None], True, id="two moved, the third emptied"),
        pytest.param(1, RECORDS[5], [None, None, 0], True, id="one moved, one emptied, the third may lag"),
        pytest.param(1, RECORDS[5], [None, 0, 0], False, id="one moved"),
        pytest.param(0, RECORDS[5], [None, None, 0], False, id="two emptied"),
        pytest.param(1, None, [None, None, None], False, id="one moved before the start"),
    ],
)
def test_emptied_replica_is_no_proof_against_a_former_host(
    tmp_path, init_options, moved_count, head, ready_move_counts, must_wait
):
    """LOSS-1004"""
    path = tmp_path / "night" / "cluster.toml"
    hosts = ",".join(f"{'old' if index < moved_count else 'kept'}-{index}" for index in range(3))
    run_command("init", path, "--servers", f"a={hosts}", *init_options[2:])
    host = rename_hosts(path, "old-", "new-").servers["replica-0"].host
    problem = find_proof_problem(Config.load(path.parent / "bundles" / host / "cluster.toml"), head, ready_move_counts)
    assert ("may have rounds on" in (problem or "")) if must_wait else problem is None


@contextlib.contextmanager
def create_deployment(tmp_path, hosts):
    """Yields the operator's cluster file. Every server has a port of its own, so it can move to any host."""
    path = tmp_path / "night" / "cluster.toml"
    save_model(tmp_path / "start.safetensors", TENSORS)
    options = "--workers", "a=gpu", "--rounds", 9, "--initial-model", tmp_path / "start.safetensors"
    run_command("init", path, "--servers", f"a={hosts}", *options)
    with contextlib.closing(PortReservations()) as ports:
        edit_servers(
            path,
            lambda spec: replace(spec, port=ports.allocate_port(), peer_port=spec.peer_port and ports.allocate_port()),
        )
        yield path


def edit_servers(path, edit_server):
    document = Config.load(path).document
    replace(document, servers=tuple(map(edit_server, document.servers))).save(path)
    run_command("init", path)


def get_bundle(path, host_number):
    return path.parent / f"bundles/127.0.0.{host_number}"


@contextlib.contextmanager
def start_hosts(path, *host_numbers):
    with contextlib.ExitStack() as stack:
        for host_number in host_numbers:
            stack.enter_context(start_bundle(get_bundle(path, host_number)))
        yield stack.enter_context(Client(path, timeout_seconds=180))


def commit_on_every_replica(path, client):
    round_number = commit_round(SimpleNamespace(config=Config.load(path)))
    wait_until(
        lambda: all(status and status.head_round == round_number for status in client.get_replica_statuses().values())
    )
    return client.get_head()


def copy_replica_directories(path, source_number, target_number):
    for directory in get_bundle(path, source_number).glob("data/replica-*"):
        shutil.copytree(directory, get_bundle(path, target_number) / "data" / directory.name, dirs_exist_ok=True)


def test_one_wiped_former_host_does_not_start_a_moved_run_again(tmp_path):
    """LOSS-60"""
    with create_deployment(tmp_path, "127.0.0.2,127.0.0.3,127.0.0.4") as path:
        with start_hosts(path, 2, 3, 4) as client:
            commit_on_every_replica(path, client)
        shutil.rmtree(get_bundle(path, 2))
        edit_servers(path, lambda spec: spec if spec.name == "aggregator-0" else replace(spec, host=f"{spec.host}0"))
        with start_hosts(path, 2, 20, 30, 40) as client:
            wait_until(
                lambda: all(status and status.has_heard_peers for status in client.get_replica_statuses().values())
            )
            check_waiting(client, "may have rounds on")


@pytest.mark.parametrize("has_later_round", [True, False])
def test_run_that_returns_to_its_first_host_waits_beside_its_old_directories(tmp_path, has_later_round):
    """LOSS-61"""
    with create_deployment(tmp_path, "127.0.0.2") as path:
        with start_hosts(path, 2) as client:
            head = commit_on_every_replica(path, client)
        rename_hosts(path, "127.0.0.2", "127.0.0.3")
        if has_later_round:
            copy_replica_directories(path, 2, 3)
            with start_hosts(path, 3) as client:
                head = commit_on_every_replica(path, client)
        rename_hosts(path, "127.0.0.3", "127.0.0.2")
        with start_hosts(path, 2) as client:
            check_waiting(client, "its former hosts after round 1")
            if not has_later_round:
                client.resume(1)
                head = commit_on_every_replica(path, client)
        copy_replica_directories(path, 3, 2)
        with start_hosts(path, 2) as client:
            assert commit_on_every_replica(path, client).commit.parent_hash == head.commit.model_hash


def test_resume_of_round_0_before_a_move_does_not_start_the_run_again(tmp_path):
    """LOSS-62: the only copied directory is from a replica that stored the decision, and no round."""
    with create_deployment(tmp_path, "127.0.0.2") as path:
        rename_hosts(path, "127.0.0.2", "127.0.0.3")
        with start_hosts(path, 3) as client:
            check_waiting(client, "may have rounds on")
            client.resume(0)
            commit_on_every_replica(path, client)
        rename_hosts(path, "127.0.0.3", "127.0.0.4")
        directory = shutil.copytree(get_bundle(path, 3) / "data/replica-0", get_bundle(path, 4) / "data/replica-0")
        shutil.rmtree(Store(directory).rounds_directory)
        with start_hosts(path, 4) as client:
            wait_until(
                lambda: all(
                    status and status.resumption.generation and status.has_heard_peers
                    for status in client.get_replica_statuses().values()
                )
            )
            check_waiting(client, "may have rounds on")


@pytest.mark.parametrize("remedy", ["copy", "resume"])
def test_edit_that_moves_two_of_three_replicas_waits_beside_the_third(tmp_path, remedy):
    """LOSS-63: the third host keeps running, and nothing tells the new replicas whether it has missed rounds."""
    with create_deployment(tmp_path, "127.0.0.2,127.0.0.3,127.0.0.4") as path, start_hosts(path, 4):
        with start_hosts(path, 2, 3) as client:
            head = commit_on_every_replica(path, client)
        edit_servers(path, lambda spec: spec if spec.host == "127.0.0.4" else replace(spec, host=f"{spec.host}0"))
        with start_hosts(path, 20, 30) as client:

            def read_decided_status(name):
                status = client.get_replica_statuses()[name]
                return status and (status.is_ready or "may have rounds on" in (status.problem or "")) and status

            assert not wait_until(lambda: read_decided_status("replica-0")).is_ready
            assert not wait_until(lambda: read_decided_status("replica-1")).is_ready
            if remedy == "resume":
                client.resume(1)
                assert commit_on_every_replica(path, client).commit.parent_hash == head.commit.model_hash
                return
        copy_replica_directories(path, 2, 20)
        with start_hosts(path, 20, 30) as client:
            assert client.get_head() == head


def test_repeated_move_waits_beside_the_copies_of_its_first_attempt(tmp_path):
    """LOSS-61"""
    with create_deployment(tmp_path, "127.0.0.2") as path:
        with start_hosts(path, 2) as client:
            commit_on_every_replica(path, client)
        rename_hosts(path, "127.0.0.2", "127.0.0.3")
        copy_replica_directories(path, 2, 3)
        rename_hosts(path, "127.0.0.3", "127.0.0.2")
        rename_hosts(path, "127.0.0.2", "127.0.0.3")
        with start_hosts(path, 3) as client:
            check_waiting(client, "its former hosts after round 1")


def test_run_that_returns_to_the_operators_file_waits_until_one_resume(tmp_path):
    """LOSS-61"""
    with create_deployment(tmp_path, "127.0.0.2") as path, Client(path, timeout_seconds=180) as client:
        with start_server(path):
            commit_on_every_replica(path, client)
        rename_hosts(path, "127.0.0.2", "127.0.0.3")
        rename_hosts(path, "127.0.0.3", "127.0.0.2")
        with start_server(path):
            check_waiting(client, "its former hosts after round 1")
            client.resume(1)
            commit_on_every_replica(path, client)
        with start_server(path):
            assert commit_on_every_replica(path, client).round == 3


@pytest.mark.parametrize("has_second_edit", [False, True])
def test_rounds_that_a_replacement_copied_without_a_proof_do_not_count(tmp_path, has_second_edit):
    """LOSS-63"""
    with create_deployment(tmp_path, "127.0.0.2,127.0.0.3,127.0.0.4") as path, start_hosts(path, 4):
        with start_hosts(path, 2, 3) as client:
            head = commit_on_every_replica(path, client)
        rename_hosts(path, "127.0.0.2", "127.0.0.20")
        with start_hosts(path, 20) as client:

            def read_waiting_status():
                status = client.get_replica_statuses()["replica-0"]
                return status and "waiting for replica-1, which" in (status.problem or "") and status

            wait_until(lambda: (status := read_waiting_status()) and status.head == head)
            if not has_second_edit:
                with start_hosts(path, 3):
                    assert commit_on_every_replica(path, client).commit.parent_hash == head.commit.model_hash
                return
        rename_hosts(path, "127.0.0.3", "127.0.0.30")
        with start_hosts(path, 20, 30) as client:
            check_waiting(client, "may have rounds on", ["replica-0", "replica-1"])
