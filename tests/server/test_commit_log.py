"""Both commit logs against a model of the leader's epoch and the head, under random sequences of operations."""

import asyncio
import contextlib
import os
import random
import re
import secrets
import signal
import time

import msgspec
import pytest

from harness.clusters import start_array_cluster
from pullpush.config import MAX_WORKER_COUNT, RunSettings
from pullpush.errors import ConfigError, UnavailableError
from pullpush.launcher.etcd.gateway import EtcdGateway
from pullpush.launcher.local.local_cluster import LocalCluster
from pullpush.protocol.records import Commit, Record, SealedContribution
from pullpush.server.commit_log import etcd as etcd_log
from pullpush.server.commit_log import interface
from pullpush.server.commit_log import sqlite as sqlite_log
from pullpush.server.commit_log.etcd_keys import HEAD_KEY, encode_base64
from pullpush.server.commit_log.interface import encode_head
from pullpush.transport.client import Transport
from pullpush.transport.credentials import OPERATOR
from tests.cli.commands import wait_until
from tests.cli.test_etcd_member import TENSORS, check_run_continues, commit_round, read_head

NAMES = ("first", "second", "third")


@pytest.fixture
def etcd_cluster(tmp_path, monkeypatch):
    monkeypatch.setattr(etcd_log, "LEASE_SECONDS", 1000)
    monkeypatch.setattr(etcd_log, "compute_lease_seconds", lambda config, name: 1000)
    monkeypatch.setattr(etcd_log, "_HEDGE_SECONDS", 1000)  # A repeated campaign may report a win as a loss.
    with LocalCluster.create(tmp_path, RunSettings(rounds=1), worker_count=1, use_etcd=True) as cluster:
        for server in (*cluster.config.get_servers("etcd"), *cluster.config.get_servers("replica")):
            cluster.processes[server.name].start()
        wait_until(lambda: all(map(EtcdGateway(cluster.config).is_voting, cluster.config.get_servers("etcd"))))
        yield cluster


@contextlib.asynccontextmanager
async def open_etcd_log(config):
    transport = Transport(config, OPERATOR)
    log = etcd_log.EtcdLog(transport, "a")
    yield log
    await asyncio.gather(transport.close(), log._client.aclose())


def create_record(parent, attempt):
    commit = Commit(round=parent.round + 1 if parent else 0, attempt=attempt, parent_hash="", model_hash="")
    return Record(commit=commit, config_hash="", committed_at=0)


def flip_bit(content, index):
    damaged = bytearray(content)
    damaged[index] ^= 1
    return bytes(damaged)


async def check_random_operations(log, seed):
    generator = random.Random(seed)
    leader = None
    epochs = []
    records = [await log.read_head()]
    for step in range(300):
        if not epochs or generator.random() < 0.3:
            name = generator.choice(NAMES)
            lost = set(generator.sample(NAMES, generator.randrange(2)))
            epoch = await log.acquire_leadership(name, lost)
            assert (epoch is not None) == (leader in (None, name, *lost))
            if epoch is not None:
                assert epoch > max(epochs, default=0)
                leader = name
                epochs = [*epochs, epoch]
        else:
            epoch = generator.choice(epochs[-2:])
            parent = generator.choice(records[-2:])
            assert await log.is_leading(epoch) == (epoch == epochs[-1])
            record = create_record(parent, str(step))
            is_swapped = await log.swap_head(epoch, parent, record)
            assert is_swapped == ((epoch, parent) == (epochs[-1], records[-1]))
            assert await log.swap_head(epoch, parent, record) == is_swapped  # As after a lost reply.
            if is_swapped:
                records.append(record)
        assert await log.read_head() == records[-1]
        assert await log.read_state() == (records[-1], set(), None)
    assert len(records) > 20


def test_sqlite_log_swaps_only_for_the_newest_epoch_and_head(tmp_path, monkeypatch):
    monkeypatch.setattr(sqlite_log, "LEASE_SECONDS", 1000)
    asyncio.run(check_random_operations(sqlite_log.SqliteLog(tmp_path / "log.sqlite"), 0))


def test_etcd_log_swaps_only_for_the_newest_epoch_and_head(etcd_cluster):
    async def check_log():
        async with open_etcd_log(etcd_cluster.config) as log:
            await check_random_operations(log, 0)

    asyncio.run(check_log())


def test_suspicion_from_before_an_election_deposes_nobody(etcd_cluster):
    """OTHER-1201."""

    async def campaign():
        async with open_etcd_log(etcd_cluster.config) as first, open_etcd_log(etcd_cluster.config) as second:
            second.probed_at = {"first": time.monotonic()}
            assert await first.acquire_leadership("first", set())
            for _ in range(2):
                assert await second.acquire_leadership("second", {"first"}) is None
            second.probed_at = {"first": time.monotonic()}
            assert await second.acquire_leadership("second", {"first"})

    asyncio.run(campaign())


def test_leader_that_answers_probes_keeps_a_lease_whose_renewal_is_late(etcd_cluster, monkeypatch):
    monkeypatch.setattr(etcd_log, "compute_lease_seconds", lambda config, name: 1)
    monkeypatch.setattr(sqlite_log, "LEASE_SECONDS", 1)
    for module in (etcd_log, interface):
        monkeypatch.setattr(module, "RESPONSIVE_LEASE_FACTOR", 1000)

    async def check_takeover(first, second):
        epoch = await first.acquire_leadership("first", set())
        second.responsive_names = {"first"}
        await asyncio.sleep(2.6)  # etcd's shortest lease has 2 s, and is checked every 0.5 s.
        assert await second.acquire_leadership("second", set()) is None and await first.is_leading(epoch)
        second.responsive_names = set()
        async with asyncio.timeout(60):  # An election in etcd renews every lease.
            while await second.acquire_leadership("second", set()) is None:
                await asyncio.sleep(0.1)

    async def check_logs():
        path = etcd_cluster.config.resolve_path("other.sqlite")
        async with open_etcd_log(etcd_cluster.config) as first, open_etcd_log(etcd_cluster.config) as second:
            await asyncio.gather(
                check_takeover(first, second), check_takeover(sqlite_log.SqliteLog(path), sqlite_log.SqliteLog(path))
            )

    asyncio.run(check_logs())


def test_long_lease_of_an_overload_ends_early_once_the_backoff_has_decayed(etcd_cluster, monkeypatch):
    async def take_over():
        async with open_etcd_log(etcd_cluster.config) as first, open_etcd_log(etcd_cluster.config) as second:
            assert await first.acquire_leadership("first", set())  # For 1000 s.
            monkeypatch.setattr(etcd_log, "compute_lease_seconds", lambda config, name: 500)
            assert await second.acquire_leadership("second", set()) is None
            monkeypatch.setattr(etcd_log, "compute_lease_seconds", lambda config, name: 1)
            async with asyncio.timeout(60):
                while await second.acquire_leadership("second", set()) is None:
                    await asyncio.sleep(0.1)

    asyncio.run(take_over())


def test_damaged_sqlite_head_moves_every_process_to_a_new_file_and_fences_the_leader(tmp_path):
    """SQLite has no checksums."""
    first, second = (sqlite_log.SqliteLog(tmp_path / "log.sqlite") for _ in range(2))
    record = create_record(None, "1-ab")

    async def read_damaged_head():
        old_epoch = await first.acquire_leadership("first", set())
        await first.swap_head(old_epoch, None, record)
        [(head,)] = first._connection.execute("SELECT head FROM log")
        first._connection.execute("UPDATE log SET head = ?", [flip_bit(head, -3)])
        assert await second.read_head() is None
        epoch = await second.acquire_leadership("second", set())
        assert not await first.renew_leadership(old_epoch)
        assert not await first.swap_head(old_epoch, None, record)
        assert await second.swap_head(epoch, None, record)
        assert await first.read_head() == record

    asyncio.run(read_damaged_head())


def test_head_that_is_damaged_on_one_etcd_member_is_read_from_another(etcd_cluster):
    """etcd's database has no checksums for values."""
    config = etcd_cluster.config
    record = create_record(None, "1-ab")
    path = config.get_data_directory("etcd-0") / "member/snap/db"
    value = encode_head(record)

    async def write_head():
        async with open_etcd_log(config) as log:
            await log.swap_head(await log.acquire_leadership("first", set()), None, record)

    async def read_head():
        async with open_etcd_log(config) as log:
            with pytest.raises(UnavailableError, match="etcd-0 holds a damaged head"):
                await log.read_head()
            return await log.read_head()

    def inject_damage():
        """Returns whether etcd-0 serves the damage. It can keep the intact value in memory until a later write."""
        gateway, member = EtcdGateway(config), config.servers["etcd-0"]
        marker = secrets.token_hex()
        gateway.call(member, "kv/put", {"key": encode_base64(marker)})
        wait_until(lambda: marker.encode() in path.read_bytes())
        with path.open("r+b") as file:  # The member has the file mapped, so it sees the change.
            for match in re.finditer(re.escape(value), file.read()):
                file.seek(match.start())
                file.write(flip_bit(value, -1))
        (entry,) = gateway.call(member, "kv/range", {"key": HEAD_KEY})["kvs"]
        return entry["value"] == encode_base64(flip_bit(value, -1))

    os.kill(etcd_cluster.processes["etcd-0"].pid, signal.SIGSTOP)  # Its monitor would replace the damaged database.
    asyncio.run(write_head())
    wait_until(lambda: value in path.read_bytes())
    wait_until(inject_damage)
    assert asyncio.run(read_head()) == record


def test_record_of_the_largest_fleet_fits_an_etcd_request_and_a_larger_one_is_refused(etcd_cluster):
    generator = random.Random(0)
    first = create_record(None, "1-ab")
    sealed = tuple(
        SealedContribution(worker, 500, generator.random(), generator.random(), generator.randbytes(8).hex())
        for worker in range(MAX_WORKER_COUNT)
    )
    largest = msgspec.structs.replace(first, sealed=sealed, contributors=tuple(range(MAX_WORKER_COUNT)))
    oversized = msgspec.structs.replace(first, config_hash=generator.randbytes(1_600_000).hex())

    async def check_log():
        async with open_etcd_log(etcd_cluster.config) as log:
            epoch = await log.acquire_leadership("first", set())
            with pytest.raises(ConfigError, match="shorten the tensors' names"):
                await log.swap_head(epoch, None, oversized)
            assert await log.swap_head(epoch, None, largest)
            assert await log.read_head() == largest

    asyncio.run(check_log())


def test_sqlite_log_uses_no_syntax_newer_than_the_oldest_supported_library(tmp_path):
    """Python 3.11 runs with the system's SQLite, which is 3.34 on RHEL 9. RETURNING needs 3.35, and JSON 3.38."""
    log = sqlite_log.SqliteLog(tmp_path / "log.sqlite")
    statements = []

    async def hold_leadership():
        await log.read_head()
        log._connection.set_trace_callback(statements.append)
        epoch = await log.acquire_leadership("first", {"second"})
        return await log.renew_leadership(epoch) and await log.swap_head(epoch, None, create_record(None, "1-ab"))

    assert asyncio.run(hold_leadership())
    assert statements and not re.search("RETURNING|json_", " ".join(statements))


def test_damaged_sqlite_file_is_replaced(tmp_path):
    path = tmp_path / "log.sqlite"
    path.write_bytes(b"damaged" * 1000)
    assert asyncio.run(sqlite_log.SqliteLog(path).read_head()) is None


def test_run_with_a_damaged_sqlite_file_resumes(tmp_path):
    with start_array_cluster(tmp_path, TENSORS, RunSettings(rounds=9)) as cluster:
        commit_round(cluster)
        head = read_head(cluster)
        cluster.stop()
        for path in cluster.config.resolve_path("data").glob("log.sqlite*"):
            path.write_bytes(b"damaged" * 1000)
        cluster.start()
        check_run_continues(cluster, head)


@pytest.mark.parametrize("revocation", [77, "gpu-M"])
def test_no_flipped_bit_in_the_sqlite_file_revokes_another_worker(tmp_path, revocation):
    async def read_damaged_copies():
        log = sqlite_log.SqliteLog(tmp_path / "log.sqlite")
        await log.add_revoked(await log.acquire_leadership("first", set()), {revocation})
        log._connection.close()
        content = (tmp_path / "log.sqlite").read_bytes()
        revoked = set()
        for match in re.finditer(bytes([77]), content):
            path = tmp_path / f"{match.start()}.sqlite"
            path.write_bytes(flip_bit(content, match.start()))
            revoked |= await sqlite_log.SqliteLog(path).read_revoked()
        return revoked

    assert asyncio.run(read_damaged_copies()) <= {revocation}


def test_logs_distinguish_a_host_named_with_digits_from_an_index(tmp_path, etcd_cluster):
    revocations = {"7", 8, "::1"}

    async def check_logs():
        async with open_etcd_log(etcd_cluster.config) as etcd_log:
            for log in (etcd_log, sqlite_log.SqliteLog(tmp_path / "other.sqlite")):
                await log.add_revoked(await log.acquire_leadership("first", set()), revocations)
                assert await log.read_revoked() == revocations

    asyncio.run(check_logs())


def test_damaged_revocation_in_etcd_revokes_no_other_worker(etcd_cluster):
    damaged = {"key": encode_base64("/pullpush/revoked/3"), "value": encode_base64("2")}
    EtcdGateway(etcd_cluster.config).call(etcd_cluster.config.servers["etcd-0"], "kv/put", damaged)

    async def read_revoked():
        async with open_etcd_log(etcd_cluster.config) as log:
            await log.read_revoked()

    with pytest.raises(UnavailableError, match="is damaged"):
        asyncio.run(read_revoked())
