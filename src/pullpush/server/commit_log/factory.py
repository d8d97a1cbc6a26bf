"""Selects the commit log by the cluster file."""

import asyncio

from pullpush.errors import UnavailableError
from pullpush.server.commit_log.etcd import EtcdLog
from pullpush.server.commit_log.interface import CommitLog
from pullpush.server.commit_log.sqlite import SqliteLog
from pullpush.transport.service import Service

_POLL_SECONDS = 0.5


def open_commit_log(service: Service) -> CommitLog:
    """Returns the etcd log if the cluster has etcd members, and the embedded one otherwise."""
    if service.config.get_servers("etcd"):
        return EtcdLog(service.transport, service.spec.site)
    return SqliteLog(service.config.resolve_path(service.config.run.data_directory, "log.sqlite"))


async def watch_log_kind(service: Service, log: CommitLog) -> None:
    """Raises UnavailableError once the cluster file adds or removes etcd, since two logs would elect two leaders."""
    while bool(service.config.get_servers("etcd")) == isinstance(log, EtcdLog):
        await asyncio.sleep(_POLL_SECONDS)
    raise UnavailableError(f"{service.config.path} has added or removed etcd, so {service.name} must restart")
