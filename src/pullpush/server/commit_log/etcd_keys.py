"""The commit log's keys in etcd, in the base64 of its JSON gateway."""

import zlib
from base64 import b64decode, b64encode
from collections.abc import Mapping
from typing import Any

import msgspec

from pullpush.errors import IntegrityError
from pullpush.protocol.log_id import NO_LOG_ID, LogId


def encode_base64(value: str | bytes) -> str:
    """Returns a key or a value as the gateway takes it."""
    return b64encode(value.encode() if isinstance(value, str) else value).decode()


LEADER_KEY = encode_base64("/pullpush/leader")
HEAD_KEY = encode_base64("/pullpush/head")
HEAD_ID_KEY = encode_base64("/pullpush/head-id")
LOG_ID_KEY = encode_base64("/pullpush/log-id")
PREDECESSOR_KEY = encode_base64("/pullpush/predecessor")
"""Holds the id of the previous cluster, which this cluster's founder ended by leaving every quorum of it."""
FAILURE_KEY = encode_base64("/pullpush/run-failure")
REVOKED_PREFIX = "/pullpush/revoked/"


def encode_log_id(log_id: LogId) -> str:
    """Returns the value of LOG_ID_KEY. zlib adds a checksum."""
    return encode_base64(zlib.compress(msgspec.json.encode(log_id)))


def decode_log_id(reply: Mapping[str, Any]) -> LogId:
    """Returns the id in the reply to a read of LOG_ID_KEY. Raises IntegrityError if the value is damaged."""
    if "kvs" not in reply:
        return NO_LOG_ID
    try:
        return msgspec.json.decode(zlib.decompress(b64decode(reply["kvs"][0].get("value", ""))), type=LogId)
    except zlib.error as error:
        raise IntegrityError(f"the etcd cluster's log id is damaged: {error}") from None
