"""OTHER-1230: a replica's catch-up and the commands hold a batch of records at a time, and not the whole history."""

import asyncio
import tracemalloc

import numpy as np
import pytest
from msgspec.structs import replace

from pullpush import Client
from pullpush.inspection.summary import write_run_outputs
from pullpush.storage import archive_writer, record_spool, sources
from pullpush.storage.model_state import ModelState, Slicing
from pullpush.storage.store import Store
from tests.inspection.commands import run_command
from tests.server.test_repair import RECORDS
from tests.server.test_skipped_rounds import copy_run, load_chain

ROUND_COUNT = 81
RECORD_BYTES = 2**18


@pytest.fixture
def long_run(tmp_path, monkeypatch):
    """A store that repeats the aggregate of round 1, with a padding of RECORD_BYTES in each record."""
    monkeypatch.setattr(sources, "RECORD_BATCH_SIZE", 2)
    monkeypatch.setattr(record_spool, "MAX_MEMORY_BYTES", RECORD_BYTES)
    monkeypatch.setattr(archive_writer, "THREAD_COUNT", 2)
    store, slicing = copy_run(tmp_path / "run", 0), Slicing(RECORDS[0].manifest)
    payloads = copy_run(tmp_path / "template").read_whole_aggregate(slicing, RECORDS[1].commit)
    state, commit = ModelState(slicing), RECORDS[0].commit
    for round_number, index in slicing.list_snapshot_parts(0):
        state.load_snapshot_part(round_number, index, store.read_snapshot_part(commit, index))
    for round_number in range(1, ROUND_COUNT + 1):
        state.apply_aggregate(payloads, RECORDS[1].commit.outer_coefficients)
        parent = {"parent_hash": commit.model_hash, "parent_attempt": commit.attempt}
        commit = replace(RECORDS[1].commit, round=round_number, model_hash=state.compute_hash(), **parent)
        commit = replace(commit, is_final=round_number == ROUND_COUNT)
        store.write_aggregate(round_number, commit.attempt, payloads)
        for index in slicing.list_stored_parts(round_number):
            store.write_snapshot_part(commit, index, [np.concatenate(state.get_snapshot_part(round_number, index))])
        store.write_record(replace(RECORDS[1], commit=commit, earlier_nonces={0: "x" * RECORD_BYTES}))
    return store


def measure_peak_bytes(function):
    function("warm-up")  # Imports and compiled kernels are not counted.
    tracemalloc.start()
    try:
        function("measured")
        return tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()


def test_empty_replica_skips_to_a_snapshot_in_bounded_memory(long_run, tmp_path):
    async def catch_up(store):
        chain = await load_chain(store, long_run)
        await chain.advance_head(long_run.read_record(ROUND_COUNT))
        assert all(store.read_record(number) == long_run.read_record(number) for number in range(ROUND_COUNT + 1))

    peak_bytes = measure_peak_bytes(lambda name: asyncio.run(catch_up(Store(tmp_path / name))))
    assert peak_bytes < ROUND_COUNT * RECORD_BYTES / 2


@pytest.mark.parametrize("command", ["log", "verify"])
def test_command_reads_the_history_in_bounded_memory(long_run, command):
    assert measure_peak_bytes(lambda _: run_command(command, long_run.directory)) < ROUND_COUNT * RECORD_BYTES / 2


def test_archive_copies_the_history_in_bounded_memory(long_run, tmp_path):
    peak_bytes = measure_peak_bytes(lambda name: run_command("archive", long_run.directory, tmp_path / name))
    assert peak_bytes < ROUND_COUNT * RECORD_BYTES / 2
    rounds = range(ROUND_COUNT + 1)
    assert Store(tmp_path / "measured").read_records(rounds) == long_run.read_records(rounds)


def test_spool_does_not_grow_when_a_failed_pass_is_repeated():
    spool = record_spool.RecordSpool().add_records(RECORDS[:2])
    assert spool.add_records(RECORDS[2:])._entries == spool.add_records(reversed(RECORDS[2:]))._entries
    assert list(spool) == RECORDS[:2] and list(spool.add_records(RECORDS[2:])) == RECORDS


def test_outputs_of_wait_are_written_in_bounded_memory(long_run):
    def write_outputs(_):
        with Client(long_run.directory) as client:
            assert write_run_outputs(client, long_run.directory, {})["rounds"] == ROUND_COUNT

    assert measure_peak_bytes(write_outputs) < ROUND_COUNT * RECORD_BYTES / 2
