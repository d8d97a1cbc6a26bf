"""How edits of the cluster file are numbered, reloaded and applied."""

import asyncio
import contextlib
import errno
import functools
import itertools
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

from pullpush import ConfigError, save_model
from pullpush.config import ClusterFile, Config, RunSettings, WorkerGroup
from pullpush.errors import RefusedError
from pullpush.file_versions import append_version
from pullpush.launcher.deploy.bundles import write_bundles
from pullpush.launcher.topology import plan_servers
from pullpush.protocol.membership import Membership
from pullpush.protocol.membership_changes import (
    check_replica_moves,
    plan_file_change,
    plan_replica_change,
)
from pullpush.protocol.membership_validation import ClusterState, validate_change
from pullpush.protocol.messages import ReplicaStatus
from pullpush.protocol.records import Commit, Record
from pullpush.protocol.replica_view import ReplicaSets, ReplicaView
from pullpush.protocol.round_copies import RoundCopies
from pullpush.protocol.server_list import ServerList
from pullpush.server.coordinator.first_membership import choose_first_membership
from pullpush.transport import config_reload

REPLICAS = "replica-0", "replica-1", "replica-2"
NO_SKIPPED_ROUNDS = RoundCopies({}, ReplicaSets.from_names(REPLICAS))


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


def edit_servers(config, edit_server, *added):
    """`edit_server` returns an entry, or None to remove it."""
    servers = (*filter(None, map(edit_server, config.document.servers)), *added)
    return Config(replace(config.document, servers=servers), config.path)


def move_sites(config, sites):
    return edit_servers(config, lambda spec: replace(spec, host=f"new-{spec.site}") if spec.site in sites else spec)


def list_versions(*configs):
    versions = []
    for config in configs:
        versions = append_version(versions, config.document, {})
    return versions


def start_run(config):
    return replace(Membership.from_config(config), file_ids=(list_versions(config)[0].id,))


def apply_files(membership, *configs):
    """`configs` are all versions of one operator's file."""
    changed = plan_file_change(membership, list_versions(*configs), configs[0])
    validate_change(membership, changed, configs[0], ClusterState(voters=membership.replicas))
    return changed


def test_added_workers_do_not_lower_the_default_quorum_but_the_operator_can(config):
    larger = add_worker(config)
    assert larger.quorum < config.quorum
    planned = apply_files(start_run(config), config, larger)
    assert (planned.worker_count, planned.quorum) == (10, config.quorum)
    assert apply_files(planned, config, larger) == planned
    assert apply_files(planned, config, larger, replace_run(larger, quorum=larger.quorum)).quorum == larger.quorum


def test_each_version_applies_at_most_once(config):
    """LOSS-9. The second version is skipped, as when its bundles arrive late."""
    files = [replace_run(config, quorum=quorum) for quorum in (3, 4, 6)]
    membership = apply_files(start_run(files[0]), *files)
    assert membership.quorum == 6
    assert apply_files(membership, files[0]) == apply_files(membership, *files[:2]) == membership
    assert apply_files(membership, *files, files[0]).quorum == 3


def test_edit_keeps_what_the_run_has_changed_in_other_settings(config):
    config = replace_run(config, quorum=6)
    moved = replace(config.servers["replica-0"], host="new", revision=1, move_count=1)
    membership = start_run(config)
    servers = tuple((config.servers | {moved.name: moved}).values())
    membership = replace(membership, quorum=4, servers=servers, pacing=replace(membership.pacing, min_local_steps=9))
    changed = apply_files(membership, config, replace_run(config, deadline_seconds=5.0))
    assert (changed.quorum, changed.servers) == (4, servers)
    assert (changed.pacing.min_local_steps, changed.pacing.deadline_seconds) == (9, 5.0)


def test_file_from_before_another_operators_edit_is_refused_until_it_has_that_edit(config):
    larger, own_edit = add_worker(config), replace_run(config, quorum=5)
    membership = apply_files(start_run(config), config, larger)
    with pytest.raises(RefusedError, match="an edit from another directory"):
        apply_files(membership, config, own_edit)
    membership = apply_files(membership, config, own_edit, larger)
    assert membership.quorum == config.quorum
    membership = apply_files(membership, config, own_edit, larger, replace_run(larger, quorum=5))
    assert (membership.worker_count, membership.quorum) == (10, 5)


@pytest.mark.parametrize(
    ("edit_server", "cause"),
    [
        (lambda spec: None if spec.name in REPLICAS[1:] else spec, "keeps no majority"),
        (lambda spec: replace(spec, role="aggregator") if spec.name == "replica-2" else spec, "has the role replica"),
        (lambda spec: None if spec.role == "etcd" else replace(spec, host="host-a"), "fixed at round 0"),
    ],
)
def test_invalid_edit_of_the_servers_is_refused(config, edit_server, cause):
    with pytest.raises(RefusedError, match=cause):
        apply_files(start_run(config), config, edit_servers(config, edit_server))


@pytest.mark.parametrize(
    ("sites", "ready_names", "is_refused"),
    [("a", REPLICAS, False), ("a", REPLICAS[1:], False), ("a", REPLICAS[:2], True), ("ab", REPLICAS, True)],
)
def test_move_that_would_take_the_majority_from_a_live_run_is_refused(config, sites, ready_names, is_refused):
    membership = start_run(config)
    changed = apply_files(membership, config, move_sites(config, sites))
    with pytest.raises(RefusedError, match="no majority") if is_refused else contextlib.nullcontext():
        check_replica_moves(membership, changed, REPLICAS, ready_names)


def test_replicas_change_once_all_are_ready_and_a_removed_one_keeps_its_address(config):
    added = replace(config.servers["replica-2"], name="replica-3", host="host-d")
    edited = edit_servers(config, lambda spec: None if spec.name == "replica-2" else spec, added)
    membership = apply_files(start_run(config), config, edited)
    assert plan_replica_change(membership, REPLICAS, REPLICAS, REPLICAS, NO_SKIPPED_ROUNDS) == (
        membership,
        "the replicas change once replica-3 can be reached and have caught up",
    )
    names = (*REPLICAS[:2], added.name)
    promoted, _ = plan_replica_change(membership, REPLICAS, REPLICAS, names, NO_SKIPPED_ROUNDS)
    assert (promoted.replicas, promoted.leaving_replicas) == (names, (config.servers["replica-2"],))
    assert plan_replica_change(promoted, names, names, (), NO_SKIPPED_ROUNDS)[0] == replace(
        promoted, leaving_replicas=()
    )


def test_server_lists_agree_on_the_newest_address_in_any_order(config):
    moved = move_sites(config, "a")
    versions = list_versions(config, moved, config)
    rival = list_versions(config, edit_servers(config, lambda spec: replace(spec, host=f"{spec.host}x")))[-1]
    committed = ServerList.from_membership(replace(start_run(config), version=1))
    lists = [committed, *(ServerList().add_moves(version.document.servers) for version in (*versions, rival))]
    [merged] = {functools.reduce(ServerList.merge_list, order) for order in itertools.permutations(lists)}
    entry = merged.resolve_entry(moved.servers["replica-0"])
    assert (entry.host, entry.revision, entry.move_count) == ("host-a", 2, 2)
    assert committed.merge_list(replace(merged, authority="of another run", position=(9, 9))) == committed


def test_init_raises_the_revision_with_every_change_and_only_then(config):
    save_model(config.initial_model_path, {"w": np.zeros(4, np.float32)})
    revisions = [
        Config.load(write_bundles(version)[-1].directory / "cluster.toml").run.revision
        for version in (config, config, add_worker(config), config, replace_run(config, revision=9))
    ]
    assert revisions == [1, 1, 2, 3, 9]


def test_running_process_follows_a_file_that_takes_an_added_worker_back(config, monkeypatch):
    monkeypatch.setattr(config_reload, "_POLL_SECONDS", 0.01)
    config.document.save(config.path)

    async def read_next_config():
        return await asyncio.wait_for(anext(config_reload.watch_cluster_file(add_worker(config))), 10)

    assert asyncio.run(read_next_config()).worker_count == config.worker_count


def upgrade_run(config, stored, replica_configs):
    """Returns the first membership with servers of a run that an earlier release has stored with `stored`."""
    commit = Commit(round=3, attempt="1-a", parent_hash="", model_hash="")
    head = Record(commit=commit, config_hash="", committed_at=0, quorum=config.quorum, membership=stored)
    statuses = {
        name: ReplicaStatus(
            head, True, None, 0, proposed_membership=Membership.from_config(own), file_revision=own.run.revision or 0
        )
        for name, own in zip(REPLICAS, replica_configs, strict=True)
    }
    return choose_first_membership(config, ReplicaView(config, statuses), head)


def create_released_membership(config, **fields):
    """Returns the membership as revision f832a16 stored it."""
    removed = {"has_default_quorum": False, "pacing": None, "servers": (), "roster": None}
    return replace(Membership.from_config(config), **removed, **fields)


def test_old_files_do_not_undo_a_quorum_at_an_upgrade(config):
    old, new = replace_run(config, quorum=3, revision=1), replace_run(config, quorum=4, revision=2)
    assert upgrade_run(config, create_released_membership(old), [new] * 3).quorum == 4
    assert upgrade_run(config, create_released_membership(new), [old, old, new]).quorum == 4
    assert upgrade_run(config, create_released_membership(new, file_version=(2, 1)), [old] * 3).quorum == 4


def test_workers_that_are_added_with_an_upgrade_do_not_lower_the_default_quorum(config):
    larger = add_worker(config)
    for stored in (create_released_membership(config), None):
        membership = upgrade_run(config, stored, [larger] * 3)
        assert (membership.worker_count, membership.quorum) == (10, config.quorum)
    with pytest.raises(ConfigError, match="the run has a worker 9"):
        upgrade_run(config, create_released_membership(larger), [config] * 3)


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


def test_addition_to_revoked_workers_is_refused_until_the_revocation(config):
    """HANG-101"""
    config = replace_run(config, quorum=4, revoked_workers=(1,))
    edited = replace_run(config, quorum=5, revoked_workers=(1, 4))
    with pytest.raises(RefusedError, match=r"workers \[4\] are not revoked"):
        apply_files(start_run(config), config, edited)
    membership = start_run(config)
    membership = replace(membership, roster=replace(membership.roster, revoked_hosts=("gpu-b",)))
    planned = apply_files(membership, config, edited)
    assert (planned.revoked_workers, planned.quorum) == ((1,), 5)
