"""The commit log decides who leads and which record is the head. Replicas keep the older records."""

import zlib
from abc import ABC, abstractmethod
from base64 import b64decode, b64encode
from collections.abc import Mapping, Set

import msgspec

from pullpush.concurrency import get_core_count
from pullpush.config import Config
from pullpush.errors import ConfigError, IntegrityError, PullPushError
from pullpush.protocol.log_id import NO_LOG_ID, LogId
from pullpush.protocol.messages import RunFailure
from pullpush.protocol.records import Record
from pullpush.protocol.roster import Dismissal, Revocation
from pullpush.server.commit_log.lease_backoff import LeaseBackoff

LEASE_SECONDS = 2
RESPONSIVE_LEASE_FACTOR = 3
"""The factor on the lease of a leader that answers a standby's probes, since a slow log delays only its renewals."""
_LEASE_SECONDS_PER_WORKER = 0.025
"""Lease time for each worker per core of the leader's host. An announcement wakes all workers, and the leader may get
the core only after them.
"""
MAX_HEAD_BYTES = 1_500_000
"""etcd refuses a request of more than 1.5 MiB. Only round 0's record, with the tensors' names, can be that large."""


class DeposedError(PullPushError):
    """This coordinator's epoch no longer leads, or the head differs from the one that it expects."""


def compute_lease_seconds(config: Config, name: str) -> int:
    """Returns how long coordinator `name` may be silent, if its host has as many cores as this one."""
    host = config.servers[name].host if name in config.servers else None
    worker_count = sum(group.count for group in config.document.workers if group.host == host)
    return max(LEASE_SECONDS, int(_LEASE_SECONDS_PER_WORKER * worker_count / get_core_count()))


def get_head_id(record: Record | None) -> str:
    """Returns the value that a compare-and-swap of the head compares, or "" before round 0."""
    return f"{record.round}:{record.commit.attempt}" if record else ""


def encode_head(record: Record) -> bytes:
    """Returns zlib-compressed JSON. zlib adds the checksum that neither etcd's nor SQLite's database has."""
    level = zlib.Z_DEFAULT_COMPRESSION if record.manifest else zlib.Z_BEST_SPEED  # Workers wait for a later record.
    content = zlib.compress(msgspec.json.encode(record), level)
    if len(content) > MAX_HEAD_BYTES:
        raise ConfigError(
            f"the record of round {record.round} compresses to {len(content):,} bytes, and the limit is "
            f"{MAX_HEAD_BYTES:,}; shorten the tensors' names"
        )
    return content


def decode_head(content: bytes) -> Record:
    """Returns what `encode_head` encoded. Raises IntegrityError if `content` is damaged."""
    try:
        return msgspec.json.decode(zlib.decompress(content), type=Record)
    except zlib.error as error:
        raise IntegrityError(str(error)) from None


def encode_failure(failure: RunFailure) -> bytes:
    """Returns zlib-compressed JSON, for its checksum."""
    return zlib.compress(msgspec.json.encode(failure))


def decode_failure(content: bytes) -> RunFailure | None:
    """Returns what `encode_failure` encoded, or None if `content` is empty or damaged. The replicas have copies."""
    try:
        return msgspec.json.decode(zlib.decompress(content), type=RunFailure)
    except (zlib.error, TypeError):  # Damage can change the type of a SQLite value.
        return None


def encode_revocation(revocation: Revocation) -> str:
    """Returns a word with no comma. "@" marks a host, whose name may consist of digits, and "!" a conviction."""
    if isinstance(revocation, Dismissal):
        return f"!{b64encode(msgspec.json.encode(revocation)).decode()}"
    return f"@{revocation}" if isinstance(revocation, str) else str(revocation)


def decode_revocation(word: str) -> Revocation:
    """Returns what `encode_revocation` encoded."""
    if word.startswith("!"):
        return msgspec.json.decode(b64decode(word[1:]), type=Dismissal)
    return word[1:] if word.startswith("@") else int(word)


class CommitLog(ABC):
    """The commit log. Operations are linearizable, and may take effect even if they raise UnavailableError."""

    is_witness = False
    """Whether the log's head proves that a replica is up to date. See `find_missing_proof`. That requires a log that
    can lose writes only while every replica holds every exposed round.
    """
    cluster_id = ""
    """If set, replies of any other etcd cluster are ignored. `acquire_leadership` sets it."""
    newest_id = NO_LOG_ID
    """The newest id that the replicas have reported. `acquire_leadership` skips the clusters that it supersedes."""
    probed_at: Mapping[str, float] = {}
    """When the probe began on which each opinion in `lost` rests. One from before an election says nothing about it."""
    responsive_names: Set[str] = frozenset()
    """The other coordinators that answer this one's probes, and can lead."""
    registered_id = NO_LOG_ID
    """The log's own id, as of `acquire_leadership` or `register_id`."""

    def __init__(self) -> None:
        self.lease_backoff = LeaseBackoff()

    def _compute_expiry_factor(self, leader: str | None) -> int:
        """Returns the factor on the time after which an unrenewed lease of `leader` may be taken over."""
        return self.lease_backoff.factor * (RESPONSIVE_LEASE_FACTOR if leader in self.responsive_names else 1)

    async def read_witness_head(self, log_id: LogId) -> Record | None:
        """Returns the newest head on a majority of the listed etcd members, or None unless they have `log_id`."""
        return None

    async def has_members(self, *, is_majority_enough: bool) -> bool:
        """Returns whether all listed etcd members, or a majority if `is_majority_enough`, vote in this cluster."""
        return True

    async def has_predecessor(self, log_id: LogId) -> bool:
        """Returns whether this cluster's founder has ended the cluster of `log_id`, the replicas' current log.

        If `log_id` already names this cluster, any predecessor counts.
        """
        return False

    async def register_id(self, epoch: int, log_id: LogId) -> None:
        """Marks the log as adopted by the replicas and holding their head. Raises DeposedError unless `epoch` leads."""
        self.registered_id = log_id

    @abstractmethod
    async def acquire_leadership(self, name: str, lost: Set[str]) -> int | None:
        """Returns a new epoch, or None if another coordinator that is not in `lost` holds the lease."""

    @abstractmethod
    async def renew_leadership(self, epoch: int) -> bool:
        """Extends the lease. Returns False if it is lost."""

    @abstractmethod
    async def is_leading(self, epoch: int) -> bool:
        """Returns whether `epoch` has no successor yet. A renewal can still succeed shortly after a takeover."""

    @abstractmethod
    async def read_head(self) -> Record | None:
        """Returns the newest record."""

    @abstractmethod
    async def swap_head(self, epoch: int, expected: Record | None, record: Record) -> bool:
        """Sets the head if `epoch` still leads and the head is `expected`. Returns whether the head is now `record`."""

    @abstractmethod
    async def read_revoked(self) -> set[Revocation]:
        """Returns the revocations."""

    @abstractmethod
    async def add_revoked(self, epoch: int, revocations: Set[Revocation]) -> None:
        """Stores `revocations`, a nonempty set, in one write. Raises UnavailableError unless `epoch` leads."""

    async def read_state(self) -> tuple[Record | None, set[Revocation], RunFailure | None]:
        """Returns the results of `read_head`, `read_revoked` and `read_failure`."""
        return await self.read_head(), await self.read_revoked(), await self.read_failure()

    @abstractmethod
    async def read_failure(self) -> RunFailure | None:
        """Returns the last argument of `write_failure`, which may belong to an earlier round."""

    @abstractmethod
    async def write_failure(self, epoch: int, failure: RunFailure) -> None:
        """Replaces the failure. Raises DeposedError unless `epoch` leads."""
