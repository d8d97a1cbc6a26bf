"""The messages with which workers form groups that share the download of an aggregate. See journal/download-relay.md.

A piece is one segment of a slice of the parameters, as `/candidate` sends it.
"""

from blake3 import blake3
from msgspec import Struct

from pullpush.config import Port

MAX_GROUP_SIZE = 8
DIGEST_SIZE = 32


class RelayRequest(Struct, frozen=True):
    """Worker to aggregator: it prefetches an attempt's aggregate, and listens for its group on `port`."""

    round: int
    attempt: str
    port: Port


class RelayMember(Struct, frozen=True):
    """Aggregator to worker: one worker of its group."""

    worker: int
    file_name: str
    """`Identity.file_name` of the member's certificate."""
    address: str
    """The source address of the member's request, as the aggregator observed it."""
    port: int
    is_active: bool = False
    """Whether the member has uploaded to this round, and so fetches a share of the pieces."""


def compute_digest(piece: bytes | memoryview) -> bytes:
    """Returns the BLAKE3 hash of a piece."""
    return blake3(piece).digest()
