"""How edits of the cluster file are numbered, reloaded and adopted."""

import asyncio
import errno
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

from pullpush import UnavailableError, save_model
from pullpush.config import ClusterFile, Config, RunSettings, WorkerGroup
from pullpush.launcher.deploy.bundles import write_bundles
from pullpush.launcher.topology import plan_servers
from pullpush.protocol.membership import FileVersion, Membership
from pullpush.protocol.messages import ReplicaStatus
from pullpush.protocol.records import Commit, Record
from pullpush.protocol.replica_view import ReplicaView
from pullpush.server.coordinator import recovery
from pullpush.server.coordinator.reconfiguration import plan_membership
from pullpush.transport import config_reload


@pytest.fixture
def config(tmp_path):
    ports = iter(range(7400, 7500))
    servers = plan_servers({site: [f"host-{site}"] for site in "abc"}, True, lambda _: next(ports))
    workers = tuple(WorkerGroup(host=f"gpu-{site}", site=site, count=3) for site in "abc")
    return Config(ClusterFile(run=RunSettings(rounds=9), servers=servers, workers=workers), tmp_path / "cluster.toml")


def add_worker(config):
    workers = (*config.document.workers, WorkerGroup(host="gpu-d", site="a"))
    return Config(replace(config.document, workers=workers), config.path)


def replace_run(config, **settings):
    return Config(replace(config.document, run=replace(config.run, **settings)), config.path)


def create_view(config, replica_configs, edited_round=0):
    statuses = {
        f"replica-{index}": ReplicaStatus(
            None,
            True,
            None,
            0,
            proposed_membership=Membership.from_config(own),
            file_version=FileVersion(own.run.revision or 0, edited_round),
            listed_servers=own.document.servers,
        )
        for index, own in enumerate(replica_configs)
    }
    return ReplicaView(config, statuses)


def test_added_workers_do_not_lower_the_default_quorum_but_the_operator_can(config):
    committed = Membership.from_config(config)
    larger = add_worker(config)
    assert larger.quorum < config.quorum
    planned = plan_membership(committed, create_view(larger, [larger] * 3)).membership
    assert (planned.worker_count, planned.quorum) == (10, config.quorum)
    assert plan_membership(planned, create_view(larger, [larger] * 3)) == (planned, None)
    lowered = replace_run(larger, quorum=larger.quorum)
    assert plan_membership(planned, create_view(lowered, [lowered] * 3, 5)).membership.quorum == larger.quorum


def test_init_raises_the_revision_with_every_change_and_only_then(config):
    save_model(config.initial_model_path, {"w": np.zeros(4, np.float32)})
    revisions = [
        Config.load(write_bundles(version)[-1].directory / "cluster.toml").run.revision
        for version in (config, config, add_worker(config), config, replace_run(config, revision=9))
    ]
    assert revisions == [1, 1, 2, 3, 9]


def test_newer_file_breaks_a_tie_between_a_replacement_and_the_replaced_host(config):
    old = replace_run(config, revision=1)
    servers = tuple(replace(spec, host="host-d") if spec.site == "c" else spec for spec in old.document.servers)
    new = replace_run(Config(replace(old.document, servers=servers), old.path), revision=2)
    create_view(new, [new, old]).check_address(new.servers["replica-2"])
    for own, others in ((old, [new, old]), (new, [old, old]), (new, [old])):
        with pytest.raises(UnavailableError, match="replica-2"):
            create_view(own, others).check_address(own.servers["replica-2"])


def test_running_process_follows_a_file_that_takes_an_added_worker_back(config, monkeypatch):
    monkeypatch.setattr(config_reload, "_POLL_SECONDS", 0.01)
    config.document.save(config.path)

    async def read_next_config():
        return await asyncio.wait_for(anext(config_reload.watch_cluster_file(add_worker(config))), 10)

    assert asyncio.run(read_next_config()).worker_count == config.worker_count


def create_released_membership(config):
    """Returns the membership as revision f832a16 stored it."""
    return replace(Membership.from_config(config), has_default_quorum=False, pacing=None)


@pytest.mark.parametrize("revision", [1, None])
def test_images_from_before_an_upgrade_do_not_undo_a_quorum_that_was_raised_with_it(config, revision):
    old = replace_run(config, quorum=1)
    new = replace_run(config, quorum=4, revision=revision)
    upgraded = plan_membership(create_released_membership(old), create_view(new, [new] * 3)).membership
    assert upgraded.quorum == 4
    assert plan_membership(upgraded, create_view(new, [new] * 3)) == (upgraded, None)
    membership, problem = plan_membership(upgraded, create_view(new, [old, old, new]))
    assert membership == upgraded and "older cluster file" in problem


def test_workers_that_are_added_with_an_upgrade_do_not_lower_the_default_quorum(config):
    larger = add_worker(config)
    view = create_view(larger, [larger] * 3)
    assert plan_membership(create_released_membership(config), view).membership.quorum == config.quorum
    first_release_head = Record(
        commit=Commit(round=3, attempt="1-a", parent_hash="", model_hash=""),
        config_hash="",
        committed_at=0,
        quorum=config.quorum,
    )
    assert recovery._choose_first_membership(view, first_release_head).quorum == config.quorum


def test_edit_is_read_again_after_a_failed_read(config, monkeypatch):
    monkeypatch.setattr(config_reload, "_POLL_SECONDS", 0.01)
    add_worker(config).document.save(config.path)
    read_text = Path.read_text

    def fail_once(path, **options):
        monkeypatch.setattr(Path, "read_text", read_text)
        raise OSError(errno.EMFILE, "Too many open files")

    async def read_next_config():
        monkeypatch.setattr(Path, "read_text", fail_once)
        return await asyncio.wait_for(anext(config_reload.watch_cluster_file(config)), 10)

    assert asyncio.run(read_next_config()).worker_count == config.worker_count + 1


def test_addition_to_revoked_workers_is_ignored_and_reported_until_the_revocation(config):
    committed = Membership.from_config(replace_run(config, quorum=4, revoked_workers=(1,)))
    edited = replace_run(config, quorum=5, revoked_workers=(1, 4), revision=2)
    view = create_view(edited, [edited] * 3)
    planned, problem = plan_membership(committed, view)
    assert (planned.revoked_workers, planned.quorum) == ((1,), 5)
    assert "workers [4] are not revoked" in problem
    assert plan_membership(planned, view) == (planned, problem)
    statuses = {name: replace(status, revoked=frozenset({4})) for name, status in view.statuses.items()}
    assert plan_membership(planned, ReplicaView(edited, statuses)) == (planned, None)
