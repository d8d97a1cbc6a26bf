"""Names the workers that hold a run up, with their hosts."""

from collections.abc import Sequence

from pullpush.config import Config
from pullpush.protocol.messages import RunStatus

_MAX_LISTED_COUNT = 8


def list_worker_hosts(config: Config) -> list[str]:
    """Returns the host of each worker index."""
    return [group.host for group in config.document.workers for _ in range(group.count)]


def describe_stalled_workers(status: RunStatus, hosts: Sequence[str]) -> list[str]:
    """Returns a phrase for each worker that takes no steps, the longest stall first."""
    stalls = sorted(status.stalled_workers.items(), key=lambda stall: -stall[1])
    return _truncate(
        [f"{_name_worker(index, hosts)} has taken no step for {seconds:.0f} s" for index, seconds in stalls]
    )


def describe_absent_workers(status: RunStatus, hosts: Sequence[str]) -> str:
    """Returns the workers that are not connected."""
    return ", ".join(_truncate([_name_worker(index, hosts) for index in status.absent_workers]))


def _name_worker(index: int, hosts: Sequence[str]) -> str:
    return f"worker {index} on {hosts[index]}" if index < len(hosts) else f"worker {index}"


def _truncate(phrases: list[str]) -> list[str]:
    if len(phrases) <= _MAX_LISTED_COUNT:
        return phrases
    return [*phrases[:_MAX_LISTED_COUNT], f"and {len(phrases) - _MAX_LISTED_COUNT} more workers"]
