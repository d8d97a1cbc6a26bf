"""A replica that was cut off during `resume` is still ready, and serves the rounds that were given up."""

import asyncio
from unittest.mock import Mock

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from pullpush.errors import IntegrityError, UnavailableError
from pullpush.protocol.messages import ReplicaStatus
from pullpush.protocol.records import Resumption
from pullpush.storage.head import read_live_head
from pullpush.storage.replica_source import ReplicaSource
from tests.server.test_history_order import RECORDS, cluster  # noqa: F401

# ruff: noqa: F811

FIRST = Resumption(7, 2, 0, frozenset())
SECOND = Resumption(9, 4, 7, frozenset({7}))
THIRD = Resumption(11, 5, 9, frozenset({7, 9}))


def create_history(resumptions):
    records = RECORDS[: FIRST.last_round + 1]
    for record in RECORDS[len(records) :]:
        generation = max(other.generation for other in resumptions if other.last_round < record.round)
        commit = replace(record.commit, attempt=f"2-{record.round}", parent_attempt=records[-1].commit.attempt)
        records.append(replace(record, commit=commit, generation=generation))
    return records


async def read_round_three(config, resumptions, serving_names):
    """replica-0 knows none of `resumptions`. Only `serving_names` return records."""
    history = create_history(resumptions)

    async def read_status(name, route, message, idle_seconds=None):
        if name == "replica-0":
            return ReplicaStatus(RECORDS[-1], True, None, 0)
        return ReplicaStatus(history[-1], True, None, 0, resumption=resumptions[-1])

    async def fetch_records(name, path, body, idle_seconds):
        if name not in serving_names:
            raise UnavailableError(f"{name} is unreachable")
        first, last = msgspec.msgpack.decode(body)
        records = RECORDS if name == "replica-0" else history
        return np.frombuffer(msgspec.msgpack.encode(records[first : last + 1]), np.uint8)

    replicas = {spec.name: spec for spec in config.get_servers("replica")}
    source = ReplicaSource(
        Mock(config=config, call=read_status, fetch=fetch_records, reported_replicas={}, get_replicas=lambda: replicas)
    )
    source.head = await read_live_head(source, None)
    return await source.read_record(3)


@pytest.mark.parametrize("resumptions", [[FIRST], [FIRST, SECOND], [FIRST, SECOND, THIRD]])
def test_reader_gets_the_round_that_the_run_continued_from(cluster, resumptions):
    record = asyncio.run(read_round_three(cluster.config, resumptions, cluster.config.servers))
    assert record == create_history(resumptions)[3]


@pytest.mark.parametrize("resumptions", [[FIRST], [FIRST, SECOND]])
def test_round_is_unavailable_while_only_the_cut_off_replica_serves_records(cluster, resumptions):
    """WRONG-70"""
    with pytest.raises(UnavailableError) as caught:
        asyncio.run(read_round_three(cluster.config, resumptions, ["replica-0"]))
    assert not isinstance(caught.value, IntegrityError)
