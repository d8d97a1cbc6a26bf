"""The operator's index file, and the checks of both commands' arguments."""

import contextlib
import os
import sqlite3
from collections import Counter

import pytest
from rich.progress import Progress

from harness.sample_files import create_config, write_files
from pullpush.config import WorkerGroup
from pullpush.errors import ConfigError, IntegrityError
from pullpush.shuffle.publication import index_samples
from pullpush.shuffle.sample_index import SampleIndex
from pullpush.shuffle.shard_directory import ShardDirectory, claim_output_directory, get_output_name
from pullpush.shuffle.shard_index import (
    MAX_SAMPLE_BYTES,
    Batch,
    Sample,
    ShardHeader,
    ShardIndex,
    compute_index_id,
    write_shard_index,
)


def assign_samples(directory, worker_count):
    """Returns the worker of each sample's name."""
    with contextlib.closing(SampleIndex(directory / "index")) as index:
        index.scan_copy(directory / "copy", ["host"], lambda _: None)
        counts, _ = index.assign_workers(range(worker_count))
        shards = index.iterate_shards({"host": "a"})
        workers = {sample.name: worker for worker, batches in shards for batch in batches for sample in batch.samples}
    assert Counter(workers.values()) == counts
    assert max(counts.values()) - min(counts.values()) <= 1
    return workers


def test_assignment_is_random_and_moves_the_fewest_samples(tmp_path):
    write_files(tmp_path / "copy/host", {f"{number % 10}/{number}": b"" for number in range(3000)})
    first = assign_samples(tmp_path, 10)
    cell_counts = Counter((name[0], worker) for name, worker in first.items())
    # Chi-square with 81 degrees of freedom. Dealing in the order of the names would give 0.
    assert len(cell_counts) == 100 and 45 < sum((count - 30) ** 2 / 30 for count in cell_counts.values()) < 130

    write_files(tmp_path / "copy/host", {f"new/{number}": b"" for number in range(120)})
    second = assign_samples(tmp_path, 12)
    assert sum(second[name] != worker for name, worker in first.items()) == 500
    assert set(Counter(worker for name, worker in second.items() if name not in first).values()) == {10}
    third = assign_samples(tmp_path, 11)
    assert {worker for name, worker in second.items() if third[name] != worker} == {11}


def create_large_file(directory):
    with (directory / "copy/host/class/large").open("wb") as file:
        file.truncate(MAX_SAMPLE_BYTES + 1)


def create_other_database(directory):
    with contextlib.closing(sqlite3.connect(directory / "index")) as database:
        database.execute("CREATE TABLE other (value)")


@pytest.mark.parametrize(
    ("change", "message"),
    [
        (lambda path: (path / "copy/other").mkdir(), "'other', which names no host"),
        (lambda path: (path / "copy/host").rename(path / "moved"), "no directory 'host'"),
        (lambda path: (path / "copy/host/class").rename(path / "moved"), "has no sample"),
        (lambda path: (path / "copy/host/class/1").unlink(), "1 samples for 2 workers"),
        (lambda path: (path / "copy/host/class/link").symlink_to("absent"), "No such file.*link"),
        (lambda path: (path / "copy/host/class/link").symlink_to("."), "Too many levels"),
        (lambda path: os.mkfifo(path / "copy/host/class/fifo"), "fifo' is not a regular file"),
        (create_large_file, "large' is not a regular file of at most"),
        (create_other_database, "not an index file"),
    ],
)
def test_index_refuses_invalid_input(tmp_path, change, message):
    ports = iter(range(7400, 7410))
    workers = [WorkerGroup(host="host", site="a", count=2)]
    config = create_config(tmp_path / "run", {"a": ["127.0.0.1"]}, lambda _: next(ports), workers)
    write_files(tmp_path / "copy/host/class", {"0": b"", "1": b""})
    change(tmp_path)
    with pytest.raises((ConfigError, OSError), match=message):
        index_samples(config, tmp_path / "copy", tmp_path / "index", 0, Progress(disable=True), offline=True)


def test_index_refuses_the_sizes_of_unshuffled_shards(tmp_path):
    ports = iter(range(7400, 7410))
    workers = [WorkerGroup(host="host", site="a", count=2, shard_sizes=(1, 2))]
    config = create_config(tmp_path, {"a": ["127.0.0.1"]}, lambda _: next(ports), workers)
    with pytest.raises(ConfigError, match="unequal shard_sizes"):
        index_samples(config, tmp_path / "copy", tmp_path / "index", 0, Progress(disable=True), offline=True)


@pytest.mark.parametrize("output_name", ["data/source", "data/source/output", "data", "link/output", "other"])
def test_output_directory_may_hold_no_other_files(tmp_path, output_name):
    write_files(tmp_path, {"data/source/class/sample": b"", "other/0/sample": b""})
    (tmp_path / "link").symlink_to(tmp_path / "data/source")
    with pytest.raises(ConfigError, match=r"overlaps|did not write"):
        claim_output_directory(tmp_path / output_name, tmp_path / "data/source")
    assert not list(tmp_path.rglob(".*"))


@pytest.mark.parametrize(
    ("link", "target"), [("cat", "0/cat"), ("dog/nested/a.jpg", "0/cat/a.jpg"), ("dog/all", "."), ("dog/all", "..")]
)
def test_source_may_not_be_linked_into_the_output(tmp_path, link, target):
    """LOSS-1011"""
    write_files(tmp_path, {"source/dog/nested/b.jpg": b"", "other/c.jpg": b""})
    (tmp_path / "source/dog/c.jpg").symlink_to(tmp_path / "other/c.jpg")
    (tmp_path / "source/dog/cycle").symlink_to(tmp_path / "source")
    claim_output_directory(output := tmp_path / "disk/output", tmp_path / "source")
    write_files(output, {"0/cat/a.jpg": b""})
    claim_output_directory(output, tmp_path / "source")
    (tmp_path / "source" / link).symlink_to(output / target)
    with pytest.raises(ConfigError, match="leads into the output directory"):
        claim_output_directory(output, tmp_path / "source")


@pytest.mark.parametrize(
    "name", ["cat/labels.csv", "notes.txt", ".git/HEAD", "{sample}.json", "cat/0123456789abcdef-a"]
)
def test_only_samples_of_the_previous_index_are_deleted(tmp_path, name):
    (tmp_path / ".pullpush-shuffle").mkdir()
    directory, sample = ShardDirectory(tmp_path, 0), Sample(b"cat/a.jpg", 0, b"")

    def prune_files(samples):
        header = ShardHeader(nonce="", site_worker_count=1, sample_count=1, max_missing_count=0, class_names=[b"cat"])
        directory.download_path.unlink(missing_ok=True)
        write_shard_index(directory.download_path, header, [Batch("host", "a", samples)])
        directory.prune_files(ShardIndex(directory.download_path, compute_index_id(directory.download_path)), {})

    with directory.hold_lock():
        prune_files([sample])
        directory.write_sample("host", sample, b"")
        directory.publish()
        name = name.format(sample=get_output_name("host", sample).decode().removesuffix(".jpg"))
        write_files(tmp_path / "0", {name: b"user"})
        with pytest.raises(ConfigError, match=name):
            prune_files([])
        (tmp_path / "0" / name).unlink()
        prune_files([])
    assert [path.name for path in (tmp_path / "0.partial").rglob("*")] == ["cat"]


@pytest.mark.parametrize("name", [b"../file", b"/etc/file", b"class/../../file", b"class/..", b"class/a\0"])
def test_name_cannot_leave_the_output_directory(name):
    with pytest.raises(IntegrityError, match="invalid name"):
        get_output_name("host", Sample(name, 0, b""))
