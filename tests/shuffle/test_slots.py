"""OTHER-1011: a worker keeps its share and its files when other hosts shift its index."""

import contextlib

from harness.sample_files import create_config, read_files, write_files
from pullpush.config import WorkerGroup
from pullpush.shuffle.sample_index import SampleIndex
from pullpush.shuffle.shard_directory import STATE_DIRECTORY_NAME, ShardDirectory
from pullpush.shuffle.slots import list_slots, renumber_shards


def assign_slots(directory, slots):
    """Returns the slot of each sample's name."""
    with contextlib.closing(SampleIndex(directory / "index")) as index:
        index.scan_copy(directory / "copy", ["host"], lambda _: None)
        index.renumber_workers(slots)
        index.assign_workers(range(len(slots)))
        shards = index.iterate_shards({"host": "a"})
        return {
            sample.name: slots[worker] for worker, batches in shards for batch in batches for sample in batch.samples
        }


def test_only_the_shares_of_added_and_removed_slots_move(tmp_path):
    write_files(tmp_path / "copy/host", {f"class/{number}": b"" for number in range(600)})
    previous = assign_slots(tmp_path, "abcde")
    for slots, expected_count in (("afbcde", 100), ("edcbfa", 0), ("dcbfa", 100), ("cbfag", 120)):
        current = assign_slots(tmp_path, slots)
        assert sum(current[name] != slot for name, slot in previous.items()) == expected_count
        previous = current


def test_shards_follow_their_slots_and_replace_nothing(tmp_path):
    groups = [WorkerGroup(host=host, site="a", count=count) for host, count in (("new", 1), ("own", 3), ("other", 1))]
    ports = iter(range(7400, 7500))
    config = create_config(tmp_path / "run", {"a": ["127.0.0.1"]}, lambda _: next(ports), groups)
    assert list_slots(config) == ["new/0", "own/0", "own/1", "own/2", "other/0"]
    output_directory = tmp_path / "output"
    for worker, slot in enumerate(["own/0", "own/1", "own/2", "other/0"]):
        contents = {f"{worker}/class/file": slot.encode(), f"{STATE_DIRECTORY_NAME}/{worker}.index": slot.encode()}
        write_files(output_directory, contents)
        ShardDirectory(output_directory, worker).write_slot(slot)

    def read_shards():
        return {
            name.split("/")[0]: content for name, content in read_files(output_directory).items() if "class" in name
        }

    original = read_shards()
    renumber_shards(config, [1, 2, 3], output_directory)  # The machines share the directory, and index 3 is in use.
    assert read_shards() == original
    renumber_shards(config, [4], output_directory)
    renumber_shards(config, [1, 2, 3], output_directory)
    expected = {1: b"own/0", 2: b"own/1", 3: b"own/2", 4: b"other/0"}
    assert read_shards() == {f"{worker}.partial": content for worker, content in expected.items()}
    indices = (output_directory / STATE_DIRECTORY_NAME).glob("*.index")
    assert {int(path.stem): path.read_bytes() for path in indices} == expected
