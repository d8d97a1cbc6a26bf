"""Archives that are written while other faults are in force, and then interrupted or damaged."""

import shutil
import time

from harness.faults.disk import damage_file, summarize_disk
from harness.faults.history import ArchiveVerified, Observed
from pullpush import Client, PullPushError

ARCHIVER = "archiver-0"
INTERRUPTION_TIMEOUT_SECONDS = 5.0
"""Another fault may keep the archiver from copying anything."""


def verify_archive(cluster, expected_round, *, is_complete):
    """Records what `verify` says of the archive, and what it holds. `is_complete` means that `archive` returned."""
    directory = cluster.config.resolve_path("archive")
    summary = summarize_disk(directory, cluster.max_worker_count)
    replayed_rounds = {stored.round for stored in summary.rounds if stored.replayed_hash}
    defects = [f"round {number}" for number in range(expected_round + 1) if number not in replayed_rounds]
    event = ArchiveVerified(defects=[*summary.damaged_files, *defects][:5], is_complete=is_complete)
    try:
        with Client(directory) as client:
            for record in client.verify():
                fields = ("round", "model_hash", "attempt", "parent_hash")
                values = {field: getattr(record.commit, field) for field in fields}
                cluster.recorder.record(Observed(source="stream", **values))
    except PullPushError as error:
        event.error = str(error)
    cluster.recorder.record(event)


def complete_archive(cluster):
    """Writes, extends or repairs the archive, verifies it and deletes it."""
    cluster.poll()
    expected_round = cluster.head_round
    cluster.start_archiver(ARCHIVER)
    cluster.wait_for_exit(ARCHIVER)
    verify_archive(cluster, expected_round, is_complete=True)
    shutil.rmtree(cluster.config.resolve_path("archive"))


def interrupt_archive(cluster, generator):
    cluster.poll()
    expected_round = cluster.head_round
    path = cluster.config.resolve_path("archive", "rounds", f"{generator.randrange(expected_round):08}.record")
    deadline = time.monotonic() + INTERRUPTION_TIMEOUT_SECONDS
    cluster.start_archiver(ARCHIVER)
    while not path.exists() and time.monotonic() < deadline:
        time.sleep(0.001)
    cluster.kill(ARCHIVER)
    cluster.defer(lambda: verify_archive(cluster, expected_round, is_complete=False))
    cluster.defer(complete_archive, cluster)
    yield path.name


def damage_archive(cluster, generator):
    damage = generator.choice(["flipped byte", "truncated file", "deleted file"])
    suffix = generator.choice(["record", "aggregate", "snapshot*"])

    def damage_and_verify():
        cluster.wait_for_exit(ARCHIVER)
        directory = cluster.config.resolve_path("archive", "rounds")
        last_round = int(max(directory.glob("*.record")).stem)
        damage_file(generator.choice(sorted(directory.glob(f"*.{suffix}"))), damage, generator)
        verify_archive(cluster, last_round, is_complete=False)

    cluster.start_archiver(ARCHIVER)
    cluster.defer(damage_and_verify)
    cluster.defer(complete_archive, cluster)
    yield f"{damage}: {suffix}"
