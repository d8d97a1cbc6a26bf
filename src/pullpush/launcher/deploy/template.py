"""`init --template`: the cluster file of an earlier run, possibly with other workers."""

import sys
from collections.abc import Sequence
from pathlib import Path

from msgspec.structs import replace

from pullpush.config import ClusterFile, Config, WorkerGroup
from pullpush.errors import ConfigError
from pullpush.launcher.deploy.revocations import find_revoked_workers


def load_template(path: Path) -> ClusterFile:
    """Returns the document, with every worker that its run revoked in `run.revoked_workers`."""
    config = Config.load(path)
    document = config.document
    for field in ("data_directory", "credentials_directory", "initial_model"):
        if (value := Path(getattr(document.run, field))).is_absolute() or ".." in value.parts:
            raise ConfigError(f"{path}: both runs would share run.{field} = {value}; copy and edit the file")
    revoked = tuple(sorted(find_revoked_workers(config)))
    return replace(document, run=replace(document.run, revoked_workers=revoked or None))


def replace_workers(template: ClusterFile, groups: Sequence[WorkerGroup]) -> ClusterFile:
    """Returns `template` with other workers. Says on standard error which of its values no longer apply.

    A revocation and a shard size follow the worker's host and its position on that host, not its index.
    """
    old_slots = _list_slots(template.workers)
    new_slots = _list_slots(groups)
    revoked_slots = {old_slots[index] for index in template.run.revoked_workers or ()}
    revoked = tuple(index for index, slot in enumerate(new_slots) if slot in revoked_slots)
    run = replace(template.run, revoked_workers=revoked or None)
    if run.quorum is not None and len(new_slots) != len(old_slots):
        _print_dropped(f"run.quorum = {run.quorum} was for {len(old_slots)} workers", "--quorum")
        run = replace(run, quorum=None)
    old_sizes = [size for group in template.workers for size in group.shard_sizes or ()]
    sizes_by_slot = dict(zip(old_slots, old_sizes, strict=False))
    new_sizes = iter([sizes_by_slot.get(slot, 0.0) for slot in new_slots])
    groups = [replace(group, shard_sizes=tuple(next(new_sizes) for _ in range(group.count))) for group in groups]
    if not sizes_by_slot.keys() >= set(new_slots):
        if old_sizes:
            _print_dropped("shard_sizes lack the new workers", "--set workers.INDEX.shard_sizes=[...]")
        groups = [replace(group, shard_sizes=None) for group in groups]
    return replace(template, run=run, workers=tuple(groups))


def _list_slots(groups: Sequence[WorkerGroup]) -> list[tuple[str, int]]:
    """Returns the host of each worker index, and its position among that host's workers."""
    counts: dict[str, int] = {}
    slots = []
    for group in groups:
        first = counts.get(group.host, 0)
        slots += [(group.host, position) for position in range(first, first + group.count)]
        counts[group.host] = first + group.count
    return slots


def _print_dropped(cause: str, option: str) -> None:
    print(f"The template's {cause}, so the new run has the default unless you give {option}", file=sys.stderr)
