"""`pullpush index` and `pullpush shuffle` as real processes."""

import contextlib
import os
import resource
import shutil
import time

import pytest

from harness.sample_files import read_files, write_files
from pullpush.revocation_files import record_revocations
from tests.cli.commands import wait_until
from tests.shuffle.fleet import (
    HOST_WORKERS,
    count_shard_samples,
    count_source_samples,
    create_samples,
    finish_shuffle,
    start_fleet,
)

AUDITOR = "127.0.0.2"
ODD_SAMPLES = {
    os.fsdecode(b"a1/caf\xe9/\xff\n.jpg"): b"not UTF-8",
    "a1/shared/same.jpg": b"first",
    "a2/shared/same.jpg": b"second",
    "b1/shared/same.jpg": b"second",
    "b1/shared/nested/same.jpg": b"second",
    "b1/shared/empty.jpg": b"",
    "b1/shared/-a b\\..\\c.jpg": b"punctuation",
    f"b1/shared/{'é' * 125}.jpg": b"long name",
    "b1/shared/large.jpg": bytes(5 * 2**20),
}
STRAY_FILES = dict.fromkeys(("a1/.DS_Store", "a1/README", "a1/shared/._same.jpg", "a2/shared/Thumbs.db"), b"stray")


@pytest.fixture
def fleet(tmp_path):
    with start_fleet(tmp_path) as fleet:
        yield fleet


def test_shards_partition_the_samples_and_a_later_run_moves_only_changes(fleet):
    samples = create_samples(97) | ODD_SAMPLES
    fleet.write_samples(samples | STRAY_FILES)
    (fleet.copy / "a2/empty-class").mkdir()
    sources = fleet.directory / "sources"
    (sources / "a1/shared/same.jpg").unlink()
    (sources / "a1/shared/same.jpg").symlink_to(fleet.copy / "a1/shared/same.jpg")
    assert fleet.run_index() == {"sample_count": 300, "class_count": 6, "hashed_count": 300, "assigned_count": 300}
    fleet.run_shuffle()
    shards = fleet.read_shards()
    assert list(map(len, shards)) == [75] * 4
    assert count_shard_samples(shards) == count_source_samples(samples)
    assert all(name.endswith(".jpg") for shard in shards for name in shard)
    assert [len(os.listdir(fleet.get_shard_path(worker))) for worker in range(4)] == [6] * 4
    assert read_files(sources) == samples | STRAY_FILES

    changes = create_samples(8, prefix="new-") | {"a1/shared/same.jpg": b"FIRST"}
    fleet.write_samples(changes)
    deleted_name = shards[0][min(name for name in shards[0] if name.startswith("class-"))].decode().strip()
    (fleet.copy / deleted_name).unlink()
    del samples[deleted_name]
    damaged_name = max(name for name in shards[3] if name.startswith("class-"))
    write_files(fleet.get_shard_path(3), {damaged_name: bytes(20), "shared/.DS_Store": b"", "old/Thumbs.db": b""})
    assert fleet.run_index() == {"sample_count": 323, "class_count": 6, "hashed_count": 25, "assigned_count": 24}
    assert sum(shard["written_count"] for shard in fleet.run_shuffle().values()) == 26
    assert count_shard_samples(fleet.read_shards()) == count_source_samples(samples | changes)


def test_altered_and_deleted_files_are_named_and_copies_equal_the_recorded_shards(fleet):
    samples = create_samples(40)
    fleet.write_samples(samples)
    fleet.run_index()
    withheld = ["class-b1/0.jpg", "class-b1/1.jpg", "class-b1/2.jpg"]
    paths = [fleet.directory / "sources/b1" / name for name in withheld]
    paths[0].write_bytes(bytes(20))
    paths[1].unlink()
    paths[2].unlink()
    os.mkfifo(paths[2])
    fleet.run_shuffle()
    assert sorted((entry["host"], entry["name"]) for entry in fleet.read_missing()) == [("b1", n) for n in withheld]
    shards = fleet.read_shards()
    received = {name: content for name, content in samples.items() if name.removeprefix("b1/") not in withheld}
    assert count_shard_samples(shards) == count_source_samples(received)

    fleet.restart_aggregators()
    shutil.rmtree(fleet.get_shard_path(2))
    assert list(fleet.run_shuffle([AUDITOR, "a2"], "--from-copy")) == [0, 1, 2, 3]
    assert fleet.read_shards(host=AUDITOR) == fleet.read_shards() == shards
    assert list(fleet.run_shuffle(["spare"], "--from-copy")) == [3]
    assert fleet.read_shards([3], "spare") == shards[3:]


def test_revoked_host_gets_no_samples_of_its_own_and_is_not_awaited(fleet):
    """WRONG-1012"""
    samples = {name: content for name, content in create_samples(30).items() if not name.startswith("b1")}
    fleet.write_samples(samples)
    (fleet.copy / "b1").mkdir()
    record_revocations(fleet.config, ["b1"])
    fleet.run_index()
    fleet.run_shuffle(["a1", "a2"], "--timeout-seconds", "100000")
    shards = fleet.read_shards(range(3))
    assert count_shard_samples(shards) == count_source_samples(samples)
    fleet.run_shuffle(["spare"], "--from-copy")
    assert fleet.read_shards([3], "spare") == shards[:1]


def test_absent_host_costs_only_its_samples_and_a_spare_gets_its_whole_share(fleet):
    samples = {name: content for name, content in create_samples(60).items() if not name.startswith("b1")}
    fleet.write_samples(samples | {f"b1/rare/{number}": b"rare" for number in range(12)})
    fleet.run_index("--max-missing", "0")
    assert fleet.run_shuffle(["a2"], "--finish-by", "2s", expected_code=3) == {}
    assert not fleet.get_shard_path(2).exists()

    fleet.run_index("--max-missing", "0.99")
    fleet.run_shuffle(["a1", "a2"], "--timeout-seconds", "10")
    missing = fleet.read_missing()
    assert {entry["cause"] for entry in missing if entry["host"] == "b1"} == {
        "absent: host b1 does not run `pullpush shuffle`"
    }
    assert sum(map(len, fleet.read_shards())) + len(missing) == 99
    for options in (["--from-copy"], ["--from-copy", "--record-absent"]):  # A spare is not trusted to record.
        with fleet.start_shuffle("spare", *options) as process:
            process.communicate()
            assert process.returncode and not fleet.get_shard_path(3, "spare").exists()
    fleet.run_shuffle([AUDITOR], "--from-copy", "--record-absent")
    assert fleet.run_shuffle(["spare"], "--from-copy")[3]["sample_count"] == 33
    assert fleet.read_shards(host=AUDITOR) == fleet.read_shards(range(3)) + fleet.read_shards([3], "spare")


def test_shuffle_resumes_after_kills_and_keeps_the_link_limit(fleet):
    samples = create_samples(400, size=100_000)
    fleet.write_samples(samples)
    fleet.run_index()
    limit = "--link-megabits", "40"
    partial_path = fleet.get_shard_path(3).with_suffix(".partial")
    started_at = time.monotonic()
    with contextlib.ExitStack() as stack:
        processes = {host: stack.enter_context(fleet.start_shuffle(host, *limit)) for host in HOST_WORKERS}
        wait_until(lambda: any(partial_path.glob("class-a*/*")) or fleet.get_shard_path(3).exists())
        processes["b1"].kill()
        processes["b1"].wait()
        fleet.restart_aggregators()
        processes["b1"] = stack.enter_context(fleet.start_shuffle("b1", *limit))
        summaries = {host: finish_shuffle(process)[0] for host, process in processes.items()}
    # Site a fetches 30 MB from site b, and each of its three workers has a burst of two batches.
    assert time.monotonic() - started_at > (30e6 - 6 * 2**21) / 5e6
    assert summaries["b1"][0]["written_count"] < 300
    assert count_shard_samples(fleet.read_shards()) == count_source_samples(samples)
    assert not any("throttled" in path.read_text() for path in fleet.config.resolve_path("logs").iterdir())


def test_host_that_cannot_write_still_serves_and_later_finishes(fleet):
    samples = create_samples(8, size=200_000)
    fleet.write_samples(samples)
    fleet.run_index()

    def limit_file_size():
        resource.setrlimit(resource.RLIMIT_FSIZE, (100_000, 100_000))

    with fleet.start_shuffle("a1") as first, fleet.start_shuffle("a2") as second:
        with fleet.start_shuffle("b1", preexec_fn=limit_file_size) as process:
            assert "File too large: " in finish_shuffle(process, 1)[1]
        assert not fleet.get_shard_path(3).exists()
        assert list(map(len, fleet.read_shards(range(3)))) == [6] * 3
        fleet.run_shuffle(["b1"])
        finish_shuffle(first), finish_shuffle(second)
    assert count_shard_samples(fleet.read_shards()) == count_source_samples(samples)
