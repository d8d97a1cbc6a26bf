"""The events of a recorded history. Each process appends JSON lines to a file of its own."""

import os
import time
from pathlib import Path
from typing import Literal

import msgspec
from msgspec import Struct

from harness.faults.membership import Membership


class Event(Struct, tag=True, kw_only=True, omit_defaults=True):
    actor: str = ""
    """`worker-3`, `reader-0` or `injector-0`; the same after a restart."""
    time: float = 0.0
    """Unix time at which the event was recorded."""
    host: str | None = None
    """The host of a worker, or the one that was revoked. Two hosts can run the same worker index at once."""


class Observed(Event):
    """A worker or a reader was given a committed round."""

    source: Literal["worker", "head", "new client", "stream", "model"]
    """`new client` is a read of the head without a high-water mark. `model` is a read of any round, for which
    `model_hash` is computed from the returned bytes."""
    round: int
    model_hash: str
    attempt: str = ""
    parent_hash: str | None = None
    contributors: tuple[int, ...] | None = None
    requested_at: float | None = None
    holders: tuple[str, ...] | None = None
    """The replica directories that held the round right afterwards, if all are on the observer's machine."""


class Sent(Event):
    """A worker is about to upload the update that carries `mark`."""

    worker: int
    round: int
    parent_hash: str
    mark: int
    steps: int
    start_probe: list[float]
    """Some values of the model from which the worker started."""
    start_hash: str | None = None
    """The hash of that model, if the previous round did not include the worker and it thus has no offset."""
    attempt: str = ""
    """That of the worker's newest commit."""
    update_factor: float = 1.0


class Answered(Event):
    """`finish_round` returned."""

    worker: int
    round: int
    mark: int
    is_included: bool
    reason: str | None = None
    has_advanced_correction: bool = False
    """Whether the drift correction changed, other than by a reset."""
    correction_step: float | None = None
    """The drift correction's increment at the peak of the worker's mark, over the update there and the fraction of H
    steps taken. None unless the update was included and its round was still the head."""
    has_restored_correction: bool = False
    """Whether the whole drift correction is now zero, or equals one that the worker had stored before `finish_round`.
    Recorded only for scaled updates."""
    attempt: str = ""
    """That of the worker's newest commit."""


class Finished(Event):
    """A worker's loop or a stream of commits ended without an error."""

    round: int


class Revoked(Event):
    """`Client.revoke` returned for `host`."""


class Resumed(Event):
    """`Client.resume` returned. A replica that did not answer held the rounds after `round`."""

    round: int
    stored_round: int
    """The newest round on the disks of the replicas that answered."""
    requested_at: float
    rejoined_at: float
    """By then, every worker and reader that had seen a later round was restarted."""
    diverged_disk: str
    """The name of a copy of the absent replica's directory, made after it had returned to the resumed run."""


class Configured(Event):
    """The run starts from a cluster file with these `Membership.settings` and this Q."""

    settings: dict[str, str]
    quorum: int


class Requested(Event):
    """An operator's `init`, `drain` or `revoke` ended."""

    changes: dict[str, str | None]
    """The `Membership.settings` that it asked for. None removes one."""
    outcome: Literal["confirmed", "refused", "unknown"]
    requested_at: float
    error: str = ""
    live_indices: tuple[int, ...] = ()
    """The workers that were contributing, or empty if another fault makes that uncertain."""


class MembershipRead(Event):
    """`Client.get_membership` returned."""

    membership: Membership
    requested_at: float


class ArchiveVerified(Event):
    """`verify` ended on an archive."""

    defects: list[str]
    """Some of the missing rounds and damaged files that the checker's own parser found."""
    is_complete: bool
    """Whether `archive` had returned, and nothing was damaged since."""
    error: str | None = None


class CopiesReported(Event):
    """The run said that rounds are stored, and the injector listed the replicas' files right afterwards."""

    claim: str
    """Who said so: a replica about its own disk, or `verify` or a confirmed move about the run."""
    required_count: int
    copy_counts: dict[int, int]
    """By round, for those that the claim covers and that fewer than `required_count` disks had."""


class StatusRead(Event, kw_only=True):
    leader: str = ""
    has_head: bool = True
    """False while a new leader has not recovered the run."""
    state: str
    reason: str


class Crashed(Event):
    """A process ended, or a call raised, in a way that no injected fault explains."""

    error: str


class Fault(Event):
    """A fault lasted from `started_at` until `time`."""

    kind: str
    target: str
    started_at: float
    outage: Literal["quorum", "storage", "currency"] | None = None
    """What was missing for the whole interval: Q workers, a majority of replicas, or proof that those are current."""
    lost_copy_count: int = 0
    """The replica directories from which it removed files."""


_DECODER = msgspec.json.Decoder(
    Observed
    | Sent
    | Answered
    | Finished
    | Revoked
    | Resumed
    | Configured
    | Requested
    | MembershipRead
    | ArchiveVerified
    | CopiesReported
    | StatusRead
    | Crashed
    | Fault
)


class Recorder:
    """Appends one actor's events. A write is one system call, so threads can share it and SIGKILL loses nothing."""

    def __init__(self, directory, actor, host=None):
        directory.mkdir(parents=True, exist_ok=True)
        self.actor = actor
        self.host = host
        self._file = (directory / f"{actor}.{time.time_ns()}.{os.getpid()}.jsonl").open("ab", buffering=0)

    def record(self, event):
        event.actor = self.actor
        event.host = event.host or self.host
        event.time = event.time or time.time()
        self._file.write(msgspec.json.encode(event) + b"\n")

    def close(self):
        self._file.close()


class HistoryReader:
    """Reads the history files under a directory, and later whatever has been appended to them."""

    def __init__(self, directory: Path):
        self.directory = directory
        self._offsets = {}

    def read_new_events(self):
        events = []
        for path in self.directory.rglob("*-*.*.*.jsonl"):
            offset = self._offsets.get(path, 0)
            if path.stat().st_size > offset:
                with path.open("rb") as file:
                    file.seek(offset)
                    lines, separator, _ = file.read().rpartition(b"\n")
                self._offsets[path] = offset + len(lines) + len(separator)
                events += _DECODER.decode_lines(lines)
        return sorted(events, key=lambda event: event.time)
