"""A replica that is far behind starts from a snapshot, and nothing counts it for the rounds before that."""

import asyncio
import contextlib
import shutil
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from pullpush.config import RunSettings
from pullpush.errors import IntegrityError, RefusedError, UnavailableError
from pullpush.launcher.local.local_cluster import LocalCluster
from pullpush.protocol.membership_changes import check_absent_copies, check_round_copies, plan_replica_change
from pullpush.protocol.messages import ReplicaStatus
from pullpush.protocol.replica_view import ReplicaSets, ReplicaView
from pullpush.protocol.retention import Retention
from pullpush.protocol.round_copies import HeldRounds, RoundCopies, describe_rounds, read_round_copies
from pullpush.server.replica import repair
from pullpush.server.replica.chain import Chain
from pullpush.server.replica.missing_rounds import MissingRounds
from pullpush.server.replica.service import Replica
from pullpush.storage.model_state import Slicing
from pullpush.storage.retention import apply_retention
from pullpush.storage.store import Store
from tests.inspection.histories import fork_history, read_files, read_records, truncate_history
from tests.server.test_file_revisions import REPLICAS, apply_files, config, edit_servers, move_sites, start_run
from tests.server.test_repair import RECORDS, STORED_RUN, StoredPeers

__all__ = ["config"]
ALL_ROUNDS = HeldRounds(99, set())
LATE_ROUNDS = HeldRounds(99, set(range(64)))


class Peers(StoredPeers):
    async def _read_from_any(self, read):
        try:
            return await super()._read_from_any(read)
        except IntegrityError as error:
            raise UnavailableError(str(error)) from None


@pytest.fixture
def prefer_skip(monkeypatch):
    """The stored run is too short for a snapshot to be the smaller transfer."""
    monkeypatch.setattr(Slicing, "get_snapshot_size", lambda self: 0)


def copy_run(directory, last_round=6):
    truncate_history(shutil.copytree(STORED_RUN / "rounds", directory / "rounds").parent, last_round)
    return Store(directory)


async def load_chain(store, *peer_stores):
    chain = Chain(store, Peers(peer_stores))
    await chain.load()
    return chain


@pytest.mark.parametrize("last_round", [-1, 1])
def test_replica_reaches_the_head_without_earlier_payloads_and_copies_them_after_a_restart(
    tmp_path, prefer_skip, last_round
):
    store = copy_run(tmp_path, last_round)
    if last_round >= 0:
        store.get_path(last_round + 1, "1-lost.aggregate").write_bytes(b"a candidate of another attempt")

    async def catch_up():
        chain = await load_chain(store, Store(STORED_RUN))
        await chain.advance_head(RECORDS[6])
        assert (chain.head, read_records(tmp_path)) == (RECORDS[6], RECORDS)
        assert chain.missing.get_ranges() == ((last_round + 1, 4),)
        assert not list(store.rounds_directory.glob("*[23].*.aggregate"))
        restarted = await load_chain(store)
        assert (restarted.head, restarted.missing.get_ranges()) == (RECORDS[6], ((last_round + 1, 4),))
        restarted = await load_chain(store, Store(STORED_RUN))
        await restarted.missing.copy_rounds(restarted.source, restarted.slicing)
        assert (restarted.missing.get_ranges(), restarted.missing.describe_problem()) == ((), None)

    asyncio.run(catch_up())
    for path in STORED_RUN.glob("rounds/*.*.*"):
        assert (store.rounds_directory / path.name).read_bytes() == path.read_bytes()


def test_rounds_that_only_one_peer_holds_are_copied_first():
    """LOSS-1250. The third replica is found to lack rounds 1 and 2 during the copy of round 5."""
    missing, copied_rounds = MissingRounds(range(6)), []
    held = {"a": HeldRounds(9, set(range(6))), "b": HeldRounds(9, set()), "c": HeldRounds(9, {1, 2})}

    async def repair_round(slicing, round_number):
        copied_rounds.append(round_number)
        missing.single_copy_rounds = RoundCopies(held, ReplicaSets.from_names(held)).find_single_copy_rounds()

    slicing = SimpleNamespace(indices=[0], get_aggregate_size=lambda index: 2**30)
    asyncio.run(missing.copy_rounds(SimpleNamespace(repair_round=repair_round), slicing))
    assert copied_rounds == [5, 2, 1, 4, 3, 0]


def test_diverged_replica_is_no_other_copy_of_a_round():
    held = {"a": HeldRounds(9, set()), "b": HeldRounds(9, {8}), "c": HeldRounds(9, set())}
    copies = RoundCopies(held, ReplicaSets.from_names(held), diverged_names=["c"])
    assert (copies.find_exclusive_rounds({"a"}), copies.find_exclusive_rounds({"a", "b"})) == ({8}, set())


def test_replica_on_another_history_skips_nothing(tmp_path, prefer_skip):
    store = copy_run(tmp_path)
    fork_history(tmp_path, RECORDS, 1)
    truncate_history(tmp_path, 1)
    expected_files = read_files(tmp_path)

    async def catch_up():
        await (await load_chain(store, Store(STORED_RUN))).advance_head(RECORDS[6])

    with pytest.raises(IntegrityError, match="round 2 does not follow"):
        asyncio.run(catch_up())
    assert read_files(tmp_path) == expected_files


@pytest.mark.parametrize(("pattern", "expected_ranges"), [("*3.*.aggregate", ((3, 3),)), ("*4.*.snapshot0", ())])
def test_replica_reaches_the_head_if_its_peers_lack_an_aggregate_or_the_snapshot(
    tmp_path, request, pattern, expected_ranges
):
    if "snapshot" in pattern:
        request.getfixturevalue("prefer_skip")
    peer = copy_run(tmp_path / "peer")
    next(peer.rounds_directory.glob(pattern)).unlink()

    async def catch_up():
        chain = await load_chain(copy_run(tmp_path / "replica", 2), peer)
        await chain.advance_head(RECORDS[6])
        await chain.missing.copy_rounds(chain.source, chain.slicing)
        return chain.head, chain.missing.get_ranges()

    assert asyncio.run(catch_up()) == (RECORDS[6], expected_ranges)


def test_skip_that_fails_between_its_records_leaves_a_directory_that_loads(tmp_path, prefer_skip, monkeypatch):
    store = Store(tmp_path)

    def fail_write(self, records):
        raise OSError("the disk is full")

    async def catch_up():
        chain = await load_chain(store, Store(STORED_RUN))
        with monkeypatch.context() as patch, pytest.raises(OSError, match="full"):
            patch.setattr(Store, "write_records", fail_write)
            await chain.advance_head(RECORDS[6])
        peer = copy_run(tmp_path / "peer")
        for path in peer.rounds_directory.glob("*.aggregate"):
            path.unlink()
        restarted = await load_chain(store, peer)
        assert chain.head == restarted.head == RECORDS[4]
        assert chain.missing.get_ranges() == restarted.missing.get_ranges() == ((0, 4),)

    asyncio.run(catch_up())


def count_copies(*held, diverged_names=()):
    """None stands for a replica that does not answer."""
    by_name = {f"replica-{index}": rounds for index, rounds in enumerate(held) if rounds}
    return RoundCopies(by_name, ReplicaSets.from_names(REPLICAS), diverged_names)


@pytest.mark.parametrize(
    ("copies", "expected_text"),
    [
        (count_copies(ALL_ROUNDS, ALL_ROUNDS, LATE_ROUNDS), None),
        (count_copies(ALL_ROUNDS, HeldRounds(99, {1, 2}), HeldRounds(99, {3})), None),
        (count_copies(ALL_ROUNDS, HeldRounds(9, set()), LATE_ROUNDS), "has rounds 10 to 63 so far; keep replica-0 "),
        (count_copies(ALL_ROUNDS, None, LATE_ROUNDS), "only a minority of the replicas has rounds 0 to 63"),
        (count_copies(ALL_ROUNDS, ALL_ROUNDS, LATE_ROUNDS, diverged_names=["replica-0"]), "only a minority"),
        (count_copies(None, LATE_ROUNDS, HeldRounds(99, {5})), "round 5 can only be on replica-0"),
        (count_copies(LATE_ROUNDS, LATE_ROUNDS, HeldRounds(99, {5})), "no replica has round 5"),
    ],
)
def test_copies_are_counted_for_each_round(copies, expected_text):
    problem = copies.describe_problem()
    assert expected_text in problem if expected_text else problem is None


def test_description_of_rounds_is_bounded():
    assert describe_rounds({0, 1, 2, 4, 6, 7, 9}) == "rounds 0 to 2, 4, 6 to 7 and others"


@pytest.mark.parametrize(
    ("held", "cause"),
    [
        ((ALL_ROUNDS, ALL_ROUNDS, LATE_ROUNDS), "would leave rounds 0 to 63 on a minority"),
        ((LATE_ROUNDS, ALL_ROUNDS, ALL_ROUNDS), None),
        ((LATE_ROUNDS, ALL_ROUNDS, LATE_ROUNDS), None),
        ((None, ALL_ROUNDS, ALL_ROUNDS), None),
        ((None, ALL_ROUNDS, None), None),
        ((None, ALL_ROUNDS, LATE_ROUNDS), "rounds 0 to 63 on a minority .* --allow-missing-rounds"),  # LOSS-1130
        ((None, LATE_ROUNDS, LATE_ROUNDS), "may drop the last copy"),
        ((LATE_ROUNDS, LATE_ROUNDS, LATE_ROUNDS), None),
    ],
)
def test_move_that_endangers_an_earlier_round_is_refused(config, held, cause):
    membership = start_run(config)
    changed = apply_files(membership, config, move_sites(config, "a"))
    with pytest.raises(RefusedError, match=cause) if cause else contextlib.nullcontext():
        check_round_copies(membership, changed, count_copies(*held))
        check_absent_copies(membership, changed, count_copies(*held))


def test_move_of_a_stopped_replica_is_refused_while_another_is_behind(config):
    """LOSS-1130"""
    membership = start_run(config)
    held = {"replica-0": ALL_ROUNDS, "replica-2": HeldRounds(7, set())}
    copies = RoundCopies(held, ReplicaSets.from_names(REPLICAS), settled_round=24)
    with pytest.raises(RefusedError, match="would leave rounds 8 to 24 on a minority"):
        check_absent_copies(membership, apply_files(membership, config, move_sites(config, "b")), copies)


@pytest.mark.parametrize("is_catching_up", [False, True])
def test_replica_that_stays_behind_is_no_copy_for_a_move_or_a_removal(config, is_catching_up):
    """LOSS-1003. A replica that only has a commit in flight reaches the round that it is asked for."""

    async def read_view(min_round):
        rounds = (6, 6, 4) if min_round and is_catching_up else (6, 6, 1) if min_round else (4, 4, 1)
        statuses = {name: ReplicaStatus(RECORDS[rounds[index]], True, None, 0) for index, name in enumerate(REPLICAS)}
        return ReplicaView(config, statuses)

    _, copies = asyncio.run(read_round_copies(read_view))
    membership = start_run(config)
    with contextlib.nullcontext() if is_catching_up else pytest.raises(RefusedError, match="leave rounds 2 to 4 on"):
        check_round_copies(membership, apply_files(membership, config, move_sites(config, "b")), copies)
    edited = edit_servers(config, lambda spec: None if spec.name == "replica-1" else spec)
    planned, _ = plan_replica_change(apply_files(membership, config, edited), REPLICAS, REPLICAS, REPLICAS, copies)
    assert ("replica-1" not in planned.replicas) == is_catching_up


@pytest.mark.parametrize(
    ("held", "is_changed"),
    [
        ((ALL_ROUNDS, ALL_ROUNDS, None, LATE_ROUNDS), True),
        ((ALL_ROUNDS, LATE_ROUNDS, ALL_ROUNDS, LATE_ROUNDS), False),
        ((LATE_ROUNDS, LATE_ROUNDS, None, LATE_ROUNDS), False),
        ((LATE_ROUNDS, LATE_ROUNDS, LATE_ROUNDS, LATE_ROUNDS), True),
    ],
)
def test_removed_replica_counts_until_the_new_majority_has_every_round_that_exists(config, held, is_changed):
    added = replace(config.servers["replica-2"], name="replica-3", host="host-d")
    edited = edit_servers(config, lambda spec: None if spec.name == "replica-2" else spec, added)
    membership = apply_files(start_run(config), config, edited)
    names = (*REPLICAS[:2], added.name)
    planned, _ = plan_replica_change(membership, REPLICAS, REPLICAS, names, count_copies(*held))
    assert planned.replicas == (names if is_changed else REPLICAS)


def test_background_copy_waits_until_the_replica_has_the_leaders_round(tmp_path):
    async def copy_while_behind(config):
        replica = Replica(config, "replica-0")
        chain, copied_rounds = replica._chain, []

        async def record_copy(slicing, round_number):
            copied_rounds.append((round_number, chain.head_round))

        chain.source.repair_round = record_copy
        await chain.load()
        chain.missing.add_rounds([1])
        replica._state.is_ready = True
        await replica._require_ready(RECORDS[6])
        task = asyncio.create_task(replica._copy_missing_rounds())
        await asyncio.sleep(0.1)
        chain.head = RECORDS[6]
        chain.changed.notify()
        while not copied_rounds:
            await asyncio.sleep(0.01)
        task.cancel()
        await replica.transport.close()
        return copied_rounds

    with LocalCluster.create(tmp_path, RunSettings(rounds=6), worker_count=1) as cluster:
        copy_run(cluster.config.get_data_directory("replica-0"), 5)
        assert asyncio.run(copy_while_behind(cluster.config)) == [(1, 6)]


@pytest.mark.parametrize("pattern", ["*2.*.aggregate", "*0.*.snapshot0"])
def test_replica_skips_if_its_peers_lack_a_file_that_its_head_needs(tmp_path, pattern):
    """HANG-1003. The peers never delete round 0, so its snapshot is repaired instead."""
    store, peer = copy_run(tmp_path / "replica", 2), copy_run(tmp_path / "peer")
    apply_retention(peer, Retention(RECORDS[4].commit.id, "archive", ((1, 3),)))
    next(store.rounds_directory.glob("*1.*.aggregate")).write_bytes(b"damaged")
    next(store.rounds_directory.glob(pattern)).unlink()

    async def catch_up(peer_round):
        chain = Chain(store, Peers([peer]))
        await chain.load(lambda: asyncio.sleep(0, peer_round))
        await chain.advance_head(RECORDS[6])
        return chain.head, (await load_chain(store)).head

    with pytest.raises(UnavailableError):  # Without a later snapshot, the replica could be current and has no model.
        asyncio.run(catch_up(4))
    assert asyncio.run(catch_up(6)) == (RECORDS[6], RECORDS[6])


def test_replica_fetches_large_files_one_at_a_time(tmp_path, prefer_skip, monkeypatch):
    """HANG-1231: concurrent transfers over a site link made every exchange of sums time out."""
    monkeypatch.setattr(repair, "CHUNK_SIZE", 0)
    active_counts = [0]

    class CountingPeers(Peers):
        async def _read_from_any(self, read):
            active_counts.append(active_counts[-1] + 1)
            result = await super()._read_from_any(read)
            active_counts.append(active_counts[-1] - 1)
            return result

    async def catch_up():
        chain = Chain(copy_run(tmp_path, -1), CountingPeers([Store(STORED_RUN)]))
        await chain.load()
        await chain.advance_head(RECORDS[6])
        await chain.missing.copy_rounds(chain.source, chain.slicing)

    asyncio.run(catch_up())
    assert max(active_counts) == 1
