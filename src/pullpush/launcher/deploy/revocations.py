"""Finds the workers that an earlier run revoked, so that a run made from its cluster file does not admit them."""

import contextlib

import msgspec

from pullpush.client import Client
from pullpush.config import Config
from pullpush.errors import PullPushError
from pullpush.inspection.summary import SUMMARY_FILE_NAME
from pullpush.storage.store import Store
from pullpush.transport.credentials import read_revocations


class _Summary(msgspec.Struct):
    revoked: tuple[int, ...] = ()


def find_revoked_workers(config: Config) -> set[int]:
    """Combines every source, because the servers are usually stopped and `revoke` may have run on another machine."""
    revoked = set(config.revoked_workers) | read_revocations(config)
    with contextlib.suppress(FileNotFoundError, ValueError):
        revoked.update(msgspec.json.decode(config.resolve_path(SUMMARY_FILE_NAME).read_bytes(), type=_Summary).revoked)
    if Store(config.path.parent).rounds_directory.is_dir():
        with Client(config.path.parent) as client:
            # An incomplete archive raises IntegrityError, since its missing rounds may hold revocations.
            return revoked.union(client.get_head().revoked, client.get_revoked_workers())
    with contextlib.suppress(PullPushError), Client(config.path, timeout_seconds=0) as client:
        revoked.update(client.get_revoked_workers())
        revoked.update(client.get_head().revoked)
        revoked.update(client.get_status().revoked)
    return revoked
