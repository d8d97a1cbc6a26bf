"""The kinds of fault. Each is a generator that injects it, yields its target, and heals it."""

import contextlib
import functools
import os
import random
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass

import psutil

from harness.faults import (
    archives,
    catch_up,
    cluster_files,
    interventions,
    lost_state,
    relay_faults,
    server_changes,
    slow_hosts,
    submissions,
    worker_changes,
)
from harness.faults.cluster_processes import SITES
from harness.faults.disk import damage_file
from harness.faults.hostile import BEHAVIORS, HostileWorker
from harness.faults.instruments import MEMBERSHIP_POINTS, POINTS


@dataclass(frozen=True)
class FaultKind:
    inject: Callable
    blocks: str | None = None
    """The `outage` of history.Fault, or `other` if rounds may stop; None if they must go on."""
    needs_network: bool = False
    lost_copy_count: int = 0
    can_overlap: bool = True
    """Whether it can be injected while other faults are in force."""
    needs_backup: bool = False
    """Whether it restores disks from a backup, which is made before any fault of its group."""
    resource: str | None = None
    """Two faults with the same resource cannot be in force together."""
    needs_intact_disks: bool = False
    """Whether it cannot be in force together with the loss of another replica's disk, which would need `resume`."""


KINDS: dict[str, FaultKind] = {}
HOSTILE_PREFIX = "hostile workers: "
RELAY_PREFIX = "hostile relays: "
MEMBERSHIP_PREFIX = "membership: "
ADDED_WORKERS = f"{MEMBERSHIP_PREFIX}added workers"
SCALED_UPDATE_FACTOR = -1000.0


def _register_kind(name, inject, *arguments, **properties):
    KINDS[name] = FaultKind(functools.partial(contextlib.contextmanager(inject), *arguments), **properties)


def _register_change(name, inject, *arguments, **properties):
    _register_kind(MEMBERSHIP_PREFIX + name, inject, *arguments, **properties)


def can_combine(first, second):
    """Returns whether two kinds can be in force together."""
    if first.resource and first.resource == second.resource:
        return False
    return not any(
        one.needs_intact_disks and other.lost_copy_count for one, other in ((first, second), (second, first))
    )


def _choose_target(cluster, generator, role):
    if role == "leader":
        return cluster.get_leader()
    if role == "etcd leader":
        return cluster.get_etcd_leader()
    return generator.choice(cluster.get_names(role))


def _shuffle_names(cluster, generator, role):
    names = cluster.get_names(role)
    return generator.sample(names, len(names))


def _apply_action(cluster, action, *names):
    if action == "pause":
        cluster.pause(*names)
    elif action == "kill":
        cluster.kill(*names)
    elif action == "power loss":
        cluster.cut_power(*names)
    else:
        cluster.kill(*names)
        cluster.start(*names)


def _break_process(action, role, cluster, generator):
    name = _choose_target(cluster, generator, role)
    time.sleep(generator.uniform(0, 0.4))
    _apply_action(cluster, action, name)
    yield name
    cluster.start(name)


def _break_at_point(action, role, point, cluster, generator):
    name = cluster.stop_at_point(role if role == "coordinator" else generator.choice(cluster.get_names(role)), point)
    _apply_action(cluster, action, name)
    yield name
    cluster.start(name)


def _break_site(action, cluster, generator):
    site = generator.choice(SITES)
    _apply_action(cluster, action, *cluster.get_names(site=site))
    yield site
    cluster.start(*cluster.get_names(site=site))


def _cut_all_power(point, cluster, generator):
    if point:
        cluster.stop_at_point("coordinator", point)
    else:
        cluster.wait_for_rounds(1)
    names = cluster.get_names()
    cluster.cut_power(*names)
    yield "all"
    for name in generator.sample(names, len(names)):
        cluster.start(name)
        time.sleep(generator.uniform(0, 0.1))


def _remove_majority(action, role, cluster, generator):
    names = cluster.get_names(role)
    count = max(len(names) - cluster.get_quorum() + 1, 0) if role == "worker" else len(names) // 2 + 1
    names = generator.sample(names, count)
    _apply_action(cluster, action, *names)
    yield " ".join(names)
    cluster.start(*names)


def _break_role(action, role, cluster, generator):
    _apply_action(cluster, action, *cluster.get_names(role))
    yield role
    cluster.start(*cluster.get_names(role))


def _partition(shape, cluster, generator):
    sites = generator.sample(SITES, len(SITES))
    sources, targets = {
        "one site": (sites[:1], sites[1:]),
        "two against two": (sites[:2], sites[2:]),
        "one link": (sites[:1], sites[1:2]),
        "one-way": generator.choice([(sites[:1], sites[1:]), (sites[1:], sites[:1])]),
    }[shape]
    with cluster.network.drop_packets(sources, targets, is_one_way=shape == "one-way"):
        yield f"{''.join(sources)}|{''.join(targets)}"


def _flap_site(cluster, generator):
    site, *others = generator.sample(SITES, len(SITES))
    timing = random.Random(generator.random())
    is_healed = threading.Event()

    def toggle_partition():
        while not is_healed.is_set():
            with cluster.network.drop_packets([site], others):
                is_healed.wait(timing.uniform(0.1, 2.5))
            is_healed.wait(timing.uniform(0.1, 1.0))

    thread = threading.Thread(target=toggle_partition, daemon=True)
    thread.start()
    time.sleep(4)
    yield site
    is_healed.set()
    thread.join()


def _degrade_link(method, cluster, generator):
    site = generator.choice(SITES)
    with getattr(cluster.network, method)(site):
        yield site


def _shift_clocks(cluster, generator):
    """The shifts stay: wall clocks end up as much as a year apart, and monotonic clocks jump forward."""
    site = generator.choice(SITES)
    for name in cluster.get_names("coordinator", "aggregator", "replica", "worker", site=site):
        control = cluster.processes[name].control
        control.wall_offset_seconds = generator.choice([-1, 1]) * 10 ** generator.uniform(0, 7.5)
        control.monotonic_offset_seconds += generator.uniform(0, 60)
    yield site


def _fill_disks(is_majority, cluster, generator):
    names = generator.sample(cluster.get_names("replica"), cluster.config.replica_majority if is_majority else 1)
    for name in names:
        cluster.processes[name].control.is_disk_full = True
    yield " ".join(names)
    for name in names:
        cluster.processes[name].control.is_disk_full = False


def _empty_disk(role, cluster, generator):
    cluster.wait_for_repairs()
    name = generator.choice(cluster.get_names(role))
    cluster.remove_disk(name)
    cluster.start(name)
    yield name


def _replace_all_disks(role, cluster, generator):
    cluster.wait_for_repairs()
    for name in _shuffle_names(cluster, generator, role):
        cluster.remove_disk(name)
        cluster.start(name)
        cluster.wait_until_healthy()
    yield role


def _restore_old_disks(role, is_every_disk, cluster, generator):
    cluster.wait_for_repairs()
    names = _shuffle_names(cluster, generator, role) if is_every_disk else generator.sample(cluster.get_names(role), 1)
    cluster.back_up_disks(*names)
    cluster.wait_for_rounds(generator.randint(2, 12))
    cluster.kill(*names)
    for name in names:
        cluster.restore_disk(name)
    cluster.start(*names)
    yield " ".join(names)


def _reset_etcd(cluster, generator):
    cluster.reset_etcd()
    yield "etcd"


def _orphan_record(cluster, generator):
    """One paused replica alone holds a record that the log then loses, and the others commit that round anew."""
    holder, *others = _shuffle_names(cluster, generator, "replica")
    leader = cluster.get_leader()
    cluster.kill(*set(cluster.get_names("coordinator")) - {leader})
    cluster.stop_replicas_while_recording(leader, holder)
    lost = [leader, *others, *generator.sample(cluster.get_names("worker"), generator.randrange(2))]
    aggregators = cluster.get_names("aggregator") if len(lost) > 3 else []
    cluster.cut_power(*lost, *aggregators)
    cluster.reset_etcd()
    cluster.start(*cluster.get_names("coordinator", "aggregator"), *others)
    cluster.resume_run()
    cluster.wait_for_rounds(generator.randint(1, 3))
    cluster.start(holder, *lost)
    cluster.defer_emptying(holder)
    yield holder


def _fail_etcd_writes(cluster, generator):
    name = generator.choice(cluster.get_names("etcd"))
    (etcd,) = psutil.Process(cluster.processes[name].pid).children()
    etcd.rlimit(psutil.RLIMIT_FSIZE, (0, 0))
    yield name


def _damage_replica(damage, cluster, generator):
    """Damages the newest record and its aggregate, the newest snapshot, and three other files of committed rounds."""
    cluster.wait_for_repairs()
    name = generator.choice(cluster.get_names("replica"))
    should_restart = generator.random() < 0.5
    (cluster.kill if should_restart else cluster.pause)(name)
    directory = cluster.config.get_data_directory(name) / "rounds"
    peers = set(cluster.get_names("replica")) - {name}
    records = sorted(directory.glob("*.record"))
    head = records[-1].name[:8]
    paths = [
        path for path in sorted(directory.iterdir()) if path.name[:8] <= head and path.suffix not in (".filter", ".tmp")
    ]
    snapshots = [path for path in paths if "snapshot" in path.suffix]
    for path in {records[-1], *directory.glob(f"{head}.*.aggregate"), snapshots[-1], *generator.sample(paths, 3)}:
        if any((cluster.config.get_data_directory(peer) / "rounds" / path.name).exists() for peer in peers):
            cluster.damaged_files[path] = path.read_bytes()
            damage_file(path, damage, generator)
    cluster.start(name)
    yield name


def _damage_etcd(cluster, generator):
    name = generator.choice(cluster.get_names("etcd"))
    cluster.kill(name)
    directory = cluster.config.get_data_directory(name)
    path = generator.choice([*sorted(directory.glob("member/wal/*.wal")), directory / "member/snap/db"])
    os.truncate(path, generator.randrange(4096))
    cluster.start(name)
    yield name


def _replace_by_hostile_workers(behavior, cluster, generator):
    names = generator.sample(cluster.get_names("worker"), cluster.config.byzantine_count)
    indices = [int(name.removeprefix("worker-")) for name in names]
    _, reply = BEHAVIORS[behavior]
    cluster.kill(*names)
    with contextlib.ExitStack() as stack:
        for index in indices:
            worker = stack.enter_context(contextlib.closing(HostileWorker(cluster.config, index, behavior)))
            cluster.wait_until(lambda: reply in worker.replies, f"worker {index} is answered {reply!r}")  # noqa: B023
        yield " ".join(names)
    cluster.start(*names)


def _scale_updates(is_at_quorum, cluster, generator):
    """With `is_at_quorum`, exactly Q workers deliver, and the filter leaves Q - 1."""
    attacker, *others = _shuffle_names(cluster, generator, "worker")
    stopped = others[cluster.get_quorum() - 1 :] if is_at_quorum else []
    launch = cluster.processes[attacker].launch
    cluster.kill(attacker, *stopped)
    launch.update_factor = SCALED_UPDATE_FACTOR
    cluster.start(attacker)
    yield attacker
    cluster.kill(attacker)
    launch.update_factor = 1.0
    cluster.start(attacker, *stopped)


def _resume_deposed_leader(cluster, generator):
    """A restarted worker reaches only a leader that has missed three rounds and cannot learn of its successor."""
    leader = cluster.get_leader()
    worker = generator.choice(cluster.get_names("worker"))
    cluster.pause(leader)
    cluster.wait_for_rounds(3)
    cluster.wait_for_contribution(worker)
    paused = set(cluster.get_names("coordinator", "etcd")) - {leader}
    cluster.kill(worker)
    cluster.pause(*paused)
    cluster.start(leader, worker)
    time.sleep(2)
    yield leader
    cluster.start(*paused)


for _role in ("leader", "coordinator", "aggregator", "replica", "etcd", "etcd leader", "worker"):
    for _action in ("kill", "pause", "restart"):
        _register_kind(f"{_action} {_role}", _break_process, _action, _role, can_overlap="leader" not in _role)
for _role, _points in POINTS.items():
    for _point in _points:
        for _action in ("power loss" if _role == "replica" else "kill", "pause"):
            _register_kind(f"{_action} {_role} at {_point}", _break_at_point, _action, _role, _point, can_overlap=False)
for _action in ("power loss", "pause"):
    _register_kind(f"{_action} site", _break_site, _action)
for _point in (None, *POINTS["coordinator"]):
    _register_kind(
        f"power loss all at {_point or 'announced'}", _cut_all_power, _point, blocks="other", can_overlap=False
    )
for _action in ("kill", "pause"):
    for _role, _outage in (("worker", "quorum"), ("replica", "storage"), ("etcd", "other")):
        _register_kind(f"{_action} too many of {_role}", _remove_majority, _action, _role, blocks=_outage)
    for _role in ("coordinator", "aggregator", "replica"):
        _register_kind(f"{_action} every {_role}", _break_role, _action, _role, blocks="other")
for _shape in ("one site", "one link", "one-way", "two against two"):
    _outage = "quorum" if _shape == "two against two" else None
    _register_kind(f"partition {_shape}", _partition, _shape, blocks=_outage, needs_network=True)
_register_kind("partition flapping", _flap_site, needs_network=True)
_register_kind("packet loss", _degrade_link, "lose_packets", needs_network=True)
_register_kind("packet delay", _degrade_link, "delay_packets", needs_network=True)
for _role in ("aggregator", "leader", "replica"):
    _register_kind(f"slow {_role}", slow_hosts.slow_down_server, _role, can_overlap=_role != "leader")
_register_kind("cut aggregator", slow_hosts.cut_aggregator, resource="cuts")
_register_kind("resume deposed leader", _resume_deposed_leader, blocks="other", can_overlap=False)
_register_kind("scaled updates", _scale_updates, False, can_overlap=False)
_register_kind("scaled updates at the quorum", _scale_updates, True, blocks="quorum", can_overlap=False)
_register_kind("clock jump", _shift_clocks)
_register_kind("full disk replica", _fill_disks, False)
_register_kind("full disk on most replicas", _fill_disks, True, blocks="storage")
for _role, _count in (("replica", 1), ("etcd", 0)):
    _register_kind(f"empty disk {_role}", _empty_disk, _role, lost_copy_count=_count, can_overlap=False)
    _register_kind(f"old disk {_role}", _restore_old_disks, _role, False, lost_copy_count=_count, can_overlap=False)
    _register_kind(f"replace every {_role}", _replace_all_disks, _role, lost_copy_count=_count, can_overlap=False)
_register_kind("old disk on every etcd", _restore_old_disks, "etcd", True, can_overlap=False)
_register_kind("empty disk on every etcd", _reset_etcd, blocks="other", can_overlap=False)
_register_kind("orphaned record replica", _orphan_record, blocks="other", can_overlap=False, resource="servers")
_register_kind("full disk etcd", _fail_etcd_writes, can_overlap=False)
_register_kind("truncated file etcd", _damage_etcd, can_overlap=False)
for _damage in ("flipped byte", "truncated file", "deleted file"):
    _register_kind(f"{_damage} replica", _damage_replica, _damage, lost_copy_count=1, can_overlap=False)
for _disk in ("empty", "old"):
    _register_kind(
        f"{_disk} disk on most hosts",
        lost_state.lose_most_hosts,
        _disk,
        blocks="currency",
        lost_copy_count=3,
        needs_backup=_disk == "old",
    )
    _register_kind(
        f"revocation and {_disk} log",
        lost_state.lose_log_after_revocation,
        _disk,
        blocks="other",
        can_overlap=False,
        needs_backup=_disk == "old",
    )
_register_kind(
    "old host without the other holders",
    lost_state.restore_host_without_other_holders,
    blocks="currency",
    lost_copy_count=1,
    needs_backup=True,
)
_register_kind("old log and old replica", lost_state.roll_back_log_and_disk, lost_copy_count=1, needs_backup=True)
_register_kind(
    "unconfirmed record lost", lost_state.lose_unconfirmed_record, blocks="other", lost_copy_count=1, can_overlap=False
)
_register_kind(
    "resume without the newest rounds",
    interventions.give_up_rounds,
    blocks="other",
    lost_copy_count=2,
    can_overlap=False,
)
for _state in ("paused", "killed"):
    _register_kind(
        f"reset-etcd with {_state} members",
        interventions.reset_log_without_other_members,
        _state,
        blocks="other",
        can_overlap=False,
    )
_register_kind("leader behind its replicas", lost_state.resume_leader_behind_replicas, can_overlap=False)
for _role in cluster_files.ROLES:
    for _defect in ("stale", "truncated", "lower quorum", "one replica"):
        _register_kind(f"cluster file {_role}: {_defect}", cluster_files.give_wrong_file, _defect, _role)
for _change in ("added", "removed", "replaced"):
    _register_change(f"{_change} replicas", server_changes.change_replicas, _change, resource="servers")
for _state in ("killed", "paused", "running"):
    _register_change(
        f"replaced server host, {_state}",
        server_changes.replace_one_host,
        _state,
        resource="servers",
        lost_copy_count=1,
        needs_intact_disks=True,
    )
_register_change(
    "replaced server host under its name",
    server_changes.replace_host_under_its_name,
    needs_network=True,
    resource="servers",
    lost_copy_count=1,
    can_overlap=False,
)
_register_change(
    "replaced every server host",
    server_changes.replace_every_host,
    resource="servers",
    lost_copy_count=1,
    can_overlap=False,
)
_register_change(
    "replaced every server host during a pause",
    server_changes.replace_every_host_during_pause,
    blocks="other",
    resource="servers",
    lost_copy_count=1,
    can_overlap=False,
)
for _state in ("killed", "running"):
    _register_change(
        f"replaced every {_state} server host during catch-up",
        catch_up.replace_hosts_during_catch_up,
        _state,
        resource="servers",
        lost_copy_count=2,
        can_overlap=False,
        needs_intact_disks=True,
    )
for _state in ("killed", "paused"):
    _register_kind(
        f"only complete replica {_state}",
        catch_up.lose_replicas_during_catch_up,
        _state,
        resource="servers",
        lost_copy_count=2,
        can_overlap=False,
        needs_intact_disks=True,
    )
for _stage in ("absent", "learner"):
    _register_kind(
        f"power loss beside rejoining etcd, {_stage}", catch_up.lose_host_during_etcd_rejoin, _stage, can_overlap=False
    )
for _disk in ("copied", "empty"):
    _register_change(
        f"moved majority with {_disk} disks",
        server_changes.move_majority,
        _disk,
        blocks="other",
        resource="servers",
        lost_copy_count=2,
        can_overlap=False,
    )
_register_change("changed quorum", worker_changes.change_quorum)
_register_change("added workers", worker_changes.add_workers)
_register_change("drained workers", worker_changes.drain_workers, resource="worker hosts")
_register_change("revoked host", worker_changes.revoke_host, resource="worker hosts")
for _state in ("running", "paused"):
    _register_change(
        f"replaced worker host, {_state}", worker_changes.replace_one_host, _state, resource="worker hosts"
    )
for _names in ("the same", "new"):
    _register_change(
        f"40% of the workers replaced under {_names} names",
        worker_changes.replace_many_hosts,
        _names == "new",
        resource="worker hosts",
    )
_register_change("takeover", worker_changes.take_over_host, resource="worker hosts")
_register_change("takeover and return", worker_changes.take_over_and_return, can_overlap=False)
_register_change("invalid changes", submissions.submit_invalid_changes, can_overlap=False)
_register_change("stale operator", submissions.submit_stale_file, can_overlap=False)
_register_change("concurrent operators", submissions.submit_concurrently, can_overlap=False)
for _failure in submissions.FAILURES:
    _properties = {"blocks": "other", "can_overlap": False, "needs_backup": _failure == "old log"}
    _register_change(f"{_failure} during a pause", submissions.change_during_pause, _failure, **_properties)
    for _point in (*MEMBERSHIP_POINTS["coordinator"], *MEMBERSHIP_POINTS["replica"]):
        _register_change(f"{_failure} at {_point}", submissions.interrupt_change, _point, _failure, **_properties)
_register_kind("interrupted archive", archives.interrupt_archive, resource="archive")
_register_kind("damaged archive", archives.damage_archive, resource="archive")
for _behavior in BEHAVIORS:
    _register_kind(HOSTILE_PREFIX + _behavior, _replace_by_hostile_workers, _behavior, can_overlap=False)
for _behavior in relay_faults.BEHAVIORS:
    _register_kind(RELAY_PREFIX + _behavior, relay_faults.corrupt_relays, _behavior, can_overlap=False)
