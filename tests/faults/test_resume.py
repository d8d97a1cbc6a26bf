"""`pullpush resume` is final, whatever returns afterwards and whatever the leader was doing."""

import shutil
import time
import types

import pytest

from harness.faults.checker import find_violations
from harness.faults.cluster import FaultCluster
from harness.faults.history import StatusRead
from harness.faults.lost_state import lose_disks
from pullpush import Client, ConfigError, UnavailableError
from pullpush.client import operations
from pullpush.protocol import routes
from pullpush.storage.replica_source import ReplicaSource
from pullpush.storage.store import Store
from pullpush.transport.client import Transport

SERVER_ROLES = ("etcd", "replica", "aggregator", "coordinator")


def get_last_round(cluster, name):
    return Store(cluster.config.get_data_directory(name)).find_last_round()


def run_until_round(cluster, round_number):
    """Restarts workers that exit, as their launcher does, until replica-1 has stored the round."""

    def is_stored():
        cluster.start(*(name for name in cluster.get_names("worker") if not cluster.processes[name].is_running))
        return get_last_round(cluster, "replica-1") >= round_number

    cluster.wait_until(is_stored, f"round {round_number} is stored")


def wait_for_divergence(cluster, client, name):
    def is_diverged():
        status = client.get_replica_statuses()[name]
        return status and status.is_diverged

    cluster.wait_until(is_diverged, f"{name} has diverged")


def test_resume_ends_a_leader_that_is_committing_a_round_whose_aggregate_is_lost(tmp_path):
    with FaultCluster(tmp_path, workers_per_site=1) as cluster, Client(cluster.config.path) as client:
        cluster.start_all()
        cluster.pause(*cluster.get_names("worker"))
        cluster.wait_for_event(StatusRead, lambda status: status.state == "paused", "the run pauses")
        cluster.wait_for_replicas()
        head = client.get_head()
        cluster.kill("replica-1")
        holders = ["replica-0", "replica-2"]
        for name in holders:
            cluster.processes[name].control.point = b"recording"
        cluster.start(*cluster.get_names("worker"))
        cluster.wait_until(lambda: all(map(cluster.is_paused, holders)), "both replicas are recording")
        for name in holders:
            cluster.remove_disk(name)
        cluster.start(*cluster.get_names("replica"))
        cluster.wait_until(lambda: all(client.get_replica_statuses().values()), "every replica answers")
        client.resume(head.round)
        cluster.wait_for_rounds(3)
        assert find_violations(cluster.collect_evidence()) == {}


def test_new_start_from_empty_disks_is_not_undone_by_the_old_run(tmp_path):
    with FaultCluster(tmp_path, workers_per_site=1) as cluster, Client(cluster.config.path) as client:
        cluster.start_all()
        cluster.kill(*cluster.processes)
        old_round = get_last_round(cluster, "replica-2")
        for name in ("replica-0", "replica-1", "etcd-0", "etcd-1"):
            cluster.remove_disk(name)
        cluster.start(*set(cluster.get_names(*SERVER_ROLES)) - set(cluster.get_names(site="c")))
        client.resume(0)
        cluster.wait_until(lambda: get_last_round(cluster, "replica-1") == 0, "round 0 is stored")
        cluster.start(*cluster.get_names(*SERVER_ROLES))
        wait_for_divergence(cluster, client, "replica-2")
        cluster.kill(*cluster.get_names(*SERVER_ROLES))  # The diverged replica must not keep etcd from starting.
        cluster.start(*cluster.get_names(*SERVER_ROLES))
        run_until_round(cluster, 3)
        assert get_last_round(cluster, "replica-2") == old_round


def test_workers_leave_a_history_that_a_second_resume_gives_up(tmp_path):
    """The second resume starts from disks that know nothing of the first."""
    with FaultCluster(tmp_path, workers_per_site=1) as cluster, Client(cluster.config.path) as client:
        cluster.start_all()
        cluster.kill(*cluster.get_names("reader", *SERVER_ROLES))
        remaining = set(cluster.get_names(*SERVER_ROLES)) - set(cluster.get_names(site="c"))
        data_directory = cluster.config.resolve_path("data")
        shutil.copytree(data_directory, tmp_path / "backup")
        old_round = max(get_last_round(cluster, "replica-0"), get_last_round(cluster, "replica-1"))
        generations = []
        for round_count in (5, 2):
            cluster.kill(*remaining)
            shutil.rmtree(data_directory)
            shutil.copytree(tmp_path / "backup", data_directory)
            cluster.start(*remaining)
            client.resume(old_round)
            run_until_round(cluster, old_round + round_count)
            generations.append(Store(data_directory / "replica-1").read_record(old_round + 1).generation)
        assert len({0, *generations}) == 3


@pytest.mark.parametrize("should_restart", [False, True])
def test_lost_replica_that_returns_before_the_next_commit_does_not_undo_the_resume(tmp_path, should_restart):
    with FaultCluster(tmp_path, use_etcd=False, workers_per_site=1) as cluster, Client(cluster.config.path) as client:
        cluster.start_all()
        cluster.kill("replica-1")
        resumed_round = get_last_round(cluster, "replica-1")
        cluster.wait_for_rounds(6)
        cluster.kill("replica-0", "replica-2", *cluster.get_names("worker", "reader"))
        cluster.remove_disk("replica-0")
        cluster.start("replica-0", "replica-1")
        client.resume(resumed_round)
        if should_restart:
            cluster.kill("replica-0", "replica-1")
        cluster.start(*cluster.get_names("replica"))
        wait_for_divergence(cluster, client, "replica-2")
        assert client.get_head().round == resumed_round
        run_until_round(cluster, resumed_round + 2)


def test_orphan_loses_to_a_majority_without_any_resume(tmp_path):
    """The other replicas run throughout, and miss the record only because their disks are full."""
    with FaultCluster(tmp_path, is_uniform=True) as cluster:
        cluster.start(*set(cluster.processes) - {"coordinator-1", "coordinator-2"})
        cluster.wait_for_rounds(3)
        cluster.stop_at_point("coordinator-0", "stored")
        cluster.wait_for_replicas()
        others = [cluster.processes[name].control for name in ("replica-1", "replica-2")]
        for control in others:
            control.is_disk_full = True
        cluster.processes["replica-0"].control.point = b"recorded"
        cluster.start("coordinator-0")
        cluster.wait_until(lambda: cluster.is_paused("replica-0"), "replica-0 alone holds the record")
        cluster.kill("coordinator-0", *cluster.get_names("etcd"))
        time.sleep(4)  # Until the others have stopped trying to store the log's head.
        for control in others:
            control.is_disk_full = False
        cluster.reset_etcd()
        cluster.start(*cluster.get_names("coordinator"))
        cluster.wait_for_rounds(2)
        cluster.start_all()
        [abandoned_path] = cluster.config.get_data_directory("replica-0").glob("rounds/*.abandoned")
        assert abandoned_path.with_suffix(".aggregate").exists()
        assert find_violations(cluster.collect_evidence()) == {}


def test_round_that_commits_while_resume_is_under_way_is_not_given_up(tmp_path, monkeypatch):
    with FaultCluster(tmp_path, workers_per_site=1) as cluster, Client(cluster.config.path) as client:
        cluster.start_all()
        cluster.pause(*cluster.get_names("worker"))
        cluster.wait_for_event(StatusRead, lambda status: status.state == "paused", "the run pauses")
        cluster.wait_for_replicas()
        named_round = client.get_head().round
        read_view = ReplicaSource.read_view

        async def read_view_then_commit(self, *arguments):
            view = await read_view(self, *arguments)
            monkeypatch.undo()
            cluster.start(*cluster.get_names("worker"))
            cluster.wait_for_rounds(2)
            return view

        monkeypatch.setattr(ReplicaSource, "read_view", read_view_then_commit)
        with pytest.raises(ConfigError, match=f"not at round {named_round}"):
            client.resume(named_round)
        cluster.wait_for_rounds(2)
        assert find_violations(cluster.collect_evidence()) == {}


def test_second_resume_on_a_longer_history_is_final(tmp_path):
    with FaultCluster(tmp_path, use_etcd=False, workers_per_site=1) as cluster, Client(cluster.config.path) as client:
        cluster.start_all()
        cluster.kill("replica-1", *cluster.get_names("reader"))
        first_round = get_last_round(cluster, "replica-1")
        cluster.wait_for_rounds(15)
        cluster.kill("replica-0", "replica-2")
        cluster.remove_disk("replica-0")
        cluster.start("replica-0", "replica-1")
        client.resume(first_round)
        run_until_round(cluster, first_round + 2)
        cluster.kill("replica-0", "replica-1", *cluster.get_names("worker"))
        cluster.remove_disk("replica-0")
        second_round = get_last_round(cluster, "replica-2")
        assert second_round > get_last_round(cluster, "replica-1")
        cluster.start("replica-0", "replica-2")
        client.resume(second_round)
        cluster.start("replica-1")
        wait_for_divergence(cluster, client, "replica-1")
        cluster.start(*cluster.get_names("worker"))
        cluster.wait_until(lambda: get_last_round(cluster, "replica-0") > second_round, "the run goes on")


def resume_twice_unrelated(cluster, client, monkeypatch, is_first_larger):
    """Leaves replica-1 stopped with the rounds of a first resume, and the others running after a second one."""
    increments = [2000, 1000] if is_first_larger else [1000, 2000]
    monkeypatch.setattr(operations, "secrets", types.SimpleNamespace(randbits=lambda _: increments.pop(0)))
    cluster.start_all()
    cluster.kill("replica-1", *cluster.get_names("reader"))
    first_round = get_last_round(cluster, "replica-1")
    cluster.wait_for_rounds(6)
    cluster.kill("replica-0", "replica-2")
    cluster.remove_disk("replica-0")
    cluster.start("replica-0", "replica-1")
    client.resume(first_round)
    run_until_round(cluster, first_round + 2)
    cluster.kill(*cluster.processes)
    cluster.remove_disk("replica-0")
    for path in cluster.config.resolve_path("data").glob("log.sqlite*"):
        path.unlink()
    second_round = get_last_round(cluster, "replica-2")
    cluster.start("replica-0", "replica-2", *cluster.get_names("coordinator", "aggregator"))
    client.resume(second_round)
    cluster.start(*cluster.get_names("worker"))
    cluster.wait_until(lambda: get_last_round(cluster, "replica-0") >= second_round + 3, "the run goes on")
    monkeypatch.undo()


@pytest.mark.parametrize("is_first_larger", [False, True])
def test_unrelated_resume_does_not_displace_a_running_majority(tmp_path, monkeypatch, is_first_larger):
    with FaultCluster(tmp_path, use_etcd=False, workers_per_site=1) as cluster, Client(cluster.config.path) as client:
        resume_twice_unrelated(cluster, client, monkeypatch, is_first_larger)
        kept_round = get_last_round(cluster, "replica-1")
        head = client.get_head()
        cluster.start("replica-1")
        wait_for_divergence(cluster, client, "replica-1")
        cluster.wait_until(lambda: client.get_head().round >= head.round + 3, "the run goes on")
        assert get_last_round(cluster, "replica-1") == kept_round


def test_unrelated_resumes_pause_a_restarted_run_until_the_operator_chooses(tmp_path, monkeypatch):
    with FaultCluster(tmp_path, use_etcd=False, workers_per_site=1) as cluster, Client(cluster.config.path) as client:
        resume_twice_unrelated(cluster, client, monkeypatch, is_first_larger=True)
        cluster.kill(*cluster.get_names("replica", "worker"))
        cluster.remove_disk("replica-0")
        first_round = get_last_round(cluster, "replica-1")
        second_round = get_last_round(cluster, "replica-2")
        cluster.start(*cluster.get_names("replica"))

        def is_dispute_reported():
            statuses = client.get_replica_statuses().values()
            return all(status and "different histories" in (status.problem or "") for status in statuses)

        cluster.wait_until(is_dispute_reported, "every replica reports the two resumes")
        with (
            pytest.raises(
                UnavailableError, match=f"replica-1 has round {first_round} .* replica-2 has round {second_round}"
            ),
            Client(cluster.config.path, timeout_seconds=0) as single_attempt_client,
        ):
            single_attempt_client.resume(second_round)
        cluster.kill("replica-1")
        cluster.remove_disk("replica-0")
        cluster.start("replica-0")
        client.resume(second_round)
        cluster.start(*cluster.get_names("worker"))
        cluster.wait_until(lambda: get_last_round(cluster, "replica-0") > second_round, "the run goes on")
        assert get_last_round(cluster, "replica-1") == first_round


def pause_run(cluster):
    """Returns once no worker runs, and every replica has the same head."""
    cluster.kill(*cluster.get_names("worker"))
    cluster.wait_for_event(StatusRead, lambda status: status.state == "paused", "the run pauses")
    names = cluster.get_names("replica")
    cluster.wait_until(lambda: len({get_last_round(cluster, name) for name in names}) == 1, "the heads are equal")


def lose_newest_holders(cluster, client):
    """Leaves replica-2 stopped with the only copy of some rounds, and returns the round of the other two."""
    cluster.start_all()
    cluster.kill("replica-1")
    lagging_round = get_last_round(cluster, "replica-1")
    cluster.wait_for_rounds(5)
    cluster.kill("replica-0", "replica-2")
    cluster.remove_disk("replica-0")
    cluster.start("replica-0", "replica-1")

    def has_caught_up():
        status = client.get_replica_statuses()["replica-0"]
        return status and status.head_round == lagging_round

    cluster.wait_until(has_caught_up, "replica-0 has copied replica-1")
    return lagging_round


def test_resume_that_fails_on_a_full_disk_gives_up_nothing(tmp_path):
    with (
        FaultCluster(tmp_path, use_etcd=False, workers_per_site=1) as cluster,
        Client(cluster.config.path, timeout_seconds=2) as client,
    ):
        lagging_round = lose_newest_holders(cluster, client)
        cluster.processes["replica-1"].control.is_disk_full = True
        with pytest.raises(UnavailableError, match="cannot write") as failure:
            client.resume(lagging_round)
        assert client.get_replica_statuses()["replica-0"].resumption.generation == 0
        assert "no round was discarded" in str(failure.value)
        cluster.processes["replica-1"].control.is_disk_full = False
        cluster.start_all()
        assert find_violations(cluster.collect_evidence()) == {}


def drop_requests(patch, dropped_routes, names):
    call = Transport.call

    async def call_or_drop(self, name, route, *arguments, **options):
        if route in dropped_routes and name in names:
            raise UnavailableError(f"{name} is unreachable")
        return await call(self, name, route, *arguments, **options)

    patch.setattr(Transport, "call", call_or_drop)


def test_resume_that_reaches_one_replica_says_so_and_stops_the_others_from_committing(tmp_path, monkeypatch):
    with (
        FaultCluster(tmp_path, workers_per_site=1) as cluster,
        Client(cluster.config.path, timeout_seconds=0) as client,
    ):
        cluster.start_all()
        pause_run(cluster)
        head_round = get_last_round(cluster, "replica-0")
        call = Transport.call

        async def deliver_to_one_replica(self, name, route, *arguments, **options):
            if route is routes.RESUME:
                cluster.pause("replica-1", "replica-2")
            return await call(self, name, route, *arguments, **options)

        with monkeypatch.context() as patch:
            patch.setattr(Transport, "call", deliver_to_one_replica)
            drop_requests(patch, [routes.RESUME], ["replica-1", "replica-2"])
            with pytest.raises(UnavailableError, match="is stored on replica-0, and cannot be undone"):
                client.resume(head_round)
        cluster.kill("replica-0")
        cluster.start("replica-1", "replica-2", *cluster.get_names("worker"))
        cluster.wait_for_event(StatusRead, lambda status: "interrupted, repeat it" in status.reason, "the run waits")
        assert get_last_round(cluster, "replica-1") == head_round
        client.resume(head_round)
        cluster.wait_for_rounds(2)
        cluster.start_all()
        assert find_violations(cluster.collect_evidence()) == {}


def test_hold_that_is_left_on_a_minority_ends_by_itself(tmp_path, monkeypatch):
    with (
        FaultCluster(tmp_path, use_etcd=False, workers_per_site=1) as cluster,
        Client(cluster.config.path, timeout_seconds=0) as client,
    ):
        cluster.start_all()
        pause_run(cluster)
        with monkeypatch.context() as patch:
            drop_requests(patch, [routes.HOLD_HEAD], ["replica-1", "replica-2"])
            drop_requests(patch, [routes.RELEASE_HEAD], ["replica-0"])
            with pytest.raises(UnavailableError, match="no round was discarded"):
                client.resume(get_last_round(cluster, "replica-0"))
        assert client.get_replica_statuses()["replica-0"].held_generations
        cluster.start_all()
        assert find_violations(cluster.collect_evidence()) == {}


def test_replica_keeps_a_single_round_that_resume_gave_up(tmp_path):
    with FaultCluster(tmp_path, use_etcd=False, workers_per_site=1) as cluster, Client(cluster.config.path) as client:
        cluster.start_all()
        pause_run(cluster)
        cluster.kill(*cluster.get_names("replica", "reader"))
        store = Store(cluster.config.get_data_directory("replica-0"))
        given_up_round = store.find_last_round()
        kept = {path: path.read_bytes() for path in store.rounds_directory.glob("*.[ra]*") if path.suffix != ".tmp"}
        for name in ("replica-1", "replica-2"):
            for path in cluster.config.get_data_directory(name).glob(f"rounds/{given_up_round:08}.*"):
                path.unlink()
        cluster.start("replica-1", "replica-2")
        client.resume(given_up_round - 1)
        run_until_round(cluster, given_up_round + 1)
        cluster.start("replica-0")

        def get_settled_status():
            status = client.get_replica_statuses()["replica-0"]
            return status and (status.is_ready or status.is_diverged) and status

        assert cluster.wait_until(get_settled_status, "replica-0 has compared its history").is_diverged
        assert {path: path.read_bytes() for path in kept} == kept


@pytest.mark.parametrize("emptied_name", [None, "replica-1", "replica-2"])
def test_resume_that_is_left_on_one_replica_does_not_give_up_later_rounds_of_the_others(tmp_path, emptied_name):
    """replica-1 loses the decision with its disk, and goes on with replica-2, which never heard of it."""
    with FaultCluster(tmp_path, workers_per_site=1) as cluster, Client(cluster.config.path) as client:
        cluster.start_all()
        pause_run(cluster)
        cluster.kill(*cluster.get_names("coordinator"))
        cluster.pause("replica-2")
        client.resume(get_last_round(cluster, "replica-0"))
        cluster.kill("replica-0")
        cluster.remove_disk("replica-1")
        cluster.start("replica-1", "replica-2", *cluster.get_names("coordinator", "worker"))
        cluster.wait_for_rounds(3)
        head = client.get_head()
        if emptied_name:
            cluster.remove_disk(emptied_name)
        cluster.start(*cluster.get_names("replica"))

        def list_settled_statuses():
            statuses = list(client.get_replica_statuses().values())
            is_settled = all(status and status.is_ready and status.head_round >= head.round for status in statuses)
            return (is_settled or any(status and status.is_diverged for status in statuses)) and statuses

        statuses = cluster.wait_until(list_settled_statuses, "the replicas have compared their histories")
        assert not any(status.is_diverged for status in statuses)
        cluster.kill("replica-2")
        cluster.wait_for_rounds(3)
        assert client.get_records(head.round, head.round) == [head]


def test_old_disks_do_not_go_on_from_before_the_round_that_resume_kept(tmp_path):
    with FaultCluster(tmp_path, use_etcd=False, workers_per_site=1) as cluster, Client(cluster.config.path) as client:
        restored = ("replica-0", "replica-1")
        cluster.start_all()
        cluster.back_up_disks(*restored)
        cluster.wait_for_rounds(5)
        cluster.wait_for_replicas()
        kept_round = lose_newest_holders(cluster, client)
        cluster.kill(*cluster.get_names("coordinator", "worker", "reader"))
        kept = Store(cluster.config.get_data_directory("replica-1")).read_record(kept_round)
        client.resume(kept_round)
        cluster.start("replica-2")
        wait_for_divergence(cluster, client, "replica-2")
        cluster.kill(*restored)
        lose_disks(cluster, "old", *restored)
        for path in cluster.config.resolve_path("data").glob("log.sqlite*"):
            path.unlink()
        cluster.start(*restored)
        status = cluster.wait_for_replica_status(
            "replica-0", lambda status: status.is_ready or "stop replica-2" in (status.problem or ""), "has decided"
        )
        assert not status.is_ready
        cluster.kill("replica-2")
        for path in cluster.config.get_data_directory("replica-2").glob("rounds/*"):
            if path.name[:8] > f"{kept_round:08}":
                path.unlink()
        cluster.start(*cluster.get_names("replica", "coordinator"))
        run_until_round(cluster, kept_round + 2)
        assert client.get_records(kept_round, kept_round) == [kept]
