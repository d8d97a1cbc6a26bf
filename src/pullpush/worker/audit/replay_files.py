"""The files through which an auditor and a replayed script communicate, possibly across a wrapper process.

The auditor writes `setup` and starts the script. The script writes `ready` at its first batch, the auditor then `job`,
and the script `result`. The file `compiling` exists during each compilation, and `fault-ERRNO` after a machine fault.
The file `untrusted` exists while the worker's state could cause such a fault.
"""

import os
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Literal, TypeVar

import msgspec
from msgspec import Struct

from pullpush.algorithm.kernels import Bytes
from pullpush.files import read_range, write_atomically
from pullpush.protocol.audit import ReplayClaim, ReplayEnvironment
from pullpush.protocol.audit_task import AuditedContribution
from pullpush.protocol.records import Commit, Manifest
from pullpush.storage.model_state import ModelState, Slicing

POLL_SECONDS = 0.01
_Message = TypeVar("_Message")


class ReplaySetup(Struct, frozen=True, kw_only=True):
    """What the script needs in order to construct its Worker."""

    input_directory: str
    manifest: Manifest | None = None
    """None in the recording process of a self-test, which writes the inputs instead of reading them."""


class ReplayedRound(Struct, frozen=True, kw_only=True):
    """A contribution, with the commits before and after its round."""

    parent: Commit
    commit: Commit
    contribution: AuditedContribution

    @property
    def claim(self) -> ReplayClaim:
        """The contribution's replay claim, which aggregators require in an audited run."""
        assert self.contribution.header.replay is not None
        return self.contribution.header.replay


class ReplayJob(Struct, frozen=True, kw_only=True):
    """Consecutive contributions of one worker with one `worker_count`, of which only the first can be a reset."""

    rounds: tuple[ReplayedRound, ...]
    environment: ReplayEnvironment
    group_keys: tuple[str, ...]
    """The only entries of the optimizer's parameter groups that a state may set."""
    sketch_seed: int | None = None
    kind: Literal["audit", "control", "cleared"] = "audit"
    """The kind of replay:
    - audit: compares the result with the contribution.
    - control: takes a full round from the initial state, which the worker cannot influence.
    - cleared: takes the worker's steps, with the initial state of the optimizer, the scaler and BatchNorm.
    """
    saved_rounds: tuple[int, ...] = ()
    """The rounds with which later jobs begin. The replay writes their starting states to the input directory."""


class ReplayResult(Struct, frozen=True, kw_only=True):
    """The script's answer to a job."""

    outcome: Literal["match", "mismatch", "missing_state"]
    mismatched_round: int | None = None
    detail: str = ""
    digest: str = ""
    """With `mismatch`: the hash of all that the replay computed in that round."""
    correction_sketches: bytes = b""
    cleared_sketch: bytes = b""


class Recording(Struct, frozen=True, kw_only=True):
    """The `result` of a self-test's recording process."""

    manifest: Manifest
    rounds: tuple[ReplayedRound, ...]
    environment: ReplayEnvironment
    group_keys: tuple[str, ...]
    state_size: int
    round_seconds: float
    """The duration of a full round."""
    modules: tuple[str, ...]
    variables: dict[str, str]
    import_path: tuple[str, ...]
    """The imported modules, the environment variables and `sys.path`, which a fork server reproduces."""


def write_message(path: Path, message: object) -> None:
    """Writes `message` as JSON, since the sketch seed exceeds MessagePack's 64-bit integers."""
    write_atomically(path, [msgspec.json.encode(message)])


def read_message(path: Path, message_type: type[_Message]) -> _Message:
    """Reads a result of `write_message`."""
    return msgspec.json.decode(path.read_bytes(), type=message_type)


def wait_for_job(directory: Path) -> ReplayJob:
    """Signals readiness and returns the job. Exits if `directory` is deleted, since a wrapper can block signals."""
    (directory / "ready").touch()
    while not (directory / "job").exists():
        if not directory.exists():
            os._exit(1)
        time.sleep(POLL_SECONDS)
    return read_message(directory / "job", ReplayJob)


class ReplayInputs:
    """A directory with the worker's state, and with the model before each replayed round and its aggregate."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory

    def get_state_path(self, round_number: int) -> Path:
        """Returns the file of the state from which a round starts."""
        return self.directory / f"state-{round_number}.safetensors"

    def write_model(self, round_number: int, model: ModelState) -> None:
        """Writes `model` in the snapshot format of round 0, which omits the outer optimizer's state."""
        for _, index in model.slicing.list_snapshot_parts(0):
            write_atomically(self.directory / f"model-{round_number}.{index}", model.get_snapshot_part(0, index))

    def read_model(self, parent: Commit, model: ModelState) -> None:
        """Sets `model` to that of `parent`. Raises IntegrityError if its hash differs."""
        for _, index in model.slicing.list_snapshot_parts(0):
            model.load_snapshot_part(0, index, read_range(self.directory / f"model-{parent.round}.{index}"))
        model.check_hash(parent)

    def write_aggregate(self, round_number: int, payloads: Sequence[Bytes]) -> None:
        """Stores all slices of a round's aggregate."""
        for index, payload in enumerate(payloads):
            write_atomically(self.directory / f"aggregate-{round_number}.{index}", [payload])

    def read_aggregate(self, round_number: int, slicing: Slicing) -> list[Bytes]:
        """Inverts `write_aggregate`."""
        return [read_range(self.directory / f"aggregate-{round_number}.{index}") for index in slicing.indices]
