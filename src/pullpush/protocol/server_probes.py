"""The messages with which servers measure each other. Rates are in bytes per second. See journal/slow-hosts.md."""

from msgspec import Struct


class ProbeOrder(Struct, frozen=True):
    """Leader to a witness: exchange up to `byte_count` bytes with `target`."""

    target: str
    byte_count: int


class ProbeResult(Struct, frozen=True):
    """Witness to leader."""

    rate: float
    """`echo_rate` plus the workers' traffic with all servers on the target's host, which therefore cannot lower it."""
    echo_rate: float
    """The probe's own rate, sent plus received. It is low if the link of either end is slow or busy."""
    peak_upload_rate: float
    witness_worker_rate: float = 0.0
    """The workers' traffic with all servers on the witness's host."""


class WorkerTraffic(Struct, frozen=True):
    """A server on the target's host to the witness."""

    byte_count: int
    """The bytes sent to and received from workers since the process started."""
    counted_at: float
    """The server's monotonic time at which it read `byte_count`."""
    peak_upload_rate: float
    """The target's highest rate of receiving from workers, in the open round or the previous round."""


class SlowServer(Struct, frozen=True):
    """The rate of a server that the leader avoids, and that of a substitute, from the same witness."""

    rate: float
    substitute: str
    substitute_rate: float


class ServerFindings(Struct, frozen=True):
    """Leader to standbys, so that a successor need not measure again."""

    slow_servers: dict[str, SlowServer] = {}
    cuts: frozenset[tuple[str, str]] = frozenset()
    """Pairs of aggregators that both answer the leader, of which the first cannot reach the second."""
