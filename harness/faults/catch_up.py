"""Faults while an empty replica starts from a snapshot and copies the earlier rounds behind it."""

from harness.faults.disk import summarize_disk
from harness.faults.history import Vouched
from pullpush import Client

MIN_HEAD_ROUND = 36
"""Far enough past a snapshot for an empty replica to skip to that."""


def record_claim(cluster, name):
    """Waits until a replica is ready, and records what it claims beside what its disk holds."""
    with Client(cluster.config.path) as client:

        def get_ready_status():
            status = client.get_replica_statuses()[name]
            return status if status and status.is_ready and status.head else None

        status = cluster.wait_until(get_ready_status, f"{name} is ready")
    cluster.pause(name)
    cluster.wait_until(lambda: cluster.is_paused(name), f"{name} is paused")
    disk = summarize_disk(cluster.config.get_data_directory(name), cluster.config.worker_count)
    cluster.start(name)
    held_rounds = {stored.round for stored in disk.rounds}.union(range(1, disk.first_kept_round))
    claim = Vouched(
        replica=name,
        round=status.head.round,
        missing_round_count=status.missing_round_count,
        is_replayable=any(stored.round >= status.head.round and stored.replayed_hash for stored in disk.rounds),
        absent_round_count=len(set(range(status.head.round)) - held_rounds),
    )
    cluster.recorder.record(claim)
    return claim


def replace_replica_and_lose_another(point, cluster, generator):
    """An empty replica loses power at `point`, if any. It must then complete a majority without the history."""
    cluster.wait_until(lambda: cluster.head_round >= MIN_HEAD_ROUND, f"round {MIN_HEAD_ROUND} is committed")
    cluster.wait_for_replicas()
    names = cluster.get_names("replica")
    name, *others = generator.sample(names, len(names))
    control = cluster.processes[name].control
    cluster.remove_disk(name)
    control.is_history_held = point != "copying"
    if point:
        cluster.stop_at_point(name, point)
        cluster.cut_power(name)
    control.is_history_held = True
    cluster.start(name)
    record_claim(cluster, name)
    stopped = others[: len(names) // 2]
    cluster.kill(*stopped)
    yield name
    control.is_history_held = False
    cluster.start(*stopped)
