"""Keeps `pullpush stop` from ending the only source of a round. See journal/bugs/loss-1250-second-replaced-disk.md."""

import asyncio
import time
from collections.abc import Set

from pullpush.config import Config
from pullpush.errors import UnavailableError
from pullpush.logs import log_event
from pullpush.protocol.round_copies import describe_rounds, read_round_copies
from pullpush.storage.replica_source import ReplicaSource
from pullpush.transport.client import Transport
from pullpush.transport.credentials import Identity

COPY_TIMEOUT_SECONDS = 60.0
_POLL_SECONDS = 0.5


async def wait_for_other_copies(config: Config, hosts: Set[str]) -> None:
    """Returns once no round is only on the replicas of `hosts`, or no replica of another host answers.

    After COPY_TIMEOUT_SECONDS, raises UnavailableError if all replicas answer. An absent one may have the rounds, as
    when the operator stops all hosts in turn.
    """
    identities = [Identity("replica", spec.name) for spec in config.get_servers("replica") if spec.host in hosts]
    if not (identities := [entry for entry in identities if (config.credentials_directory / entry.file_name).exists()]):
        return
    transport = Transport(config, identities[0])
    source, deadline, has_logged = ReplicaSource(transport), time.monotonic() + COPY_TIMEOUT_SECONDS, False
    try:
        while any(spec.host not in hosts for spec in transport.get_replicas().values()):
            view, copies = await read_round_copies(source.read_view)
            names = {name for name, spec in transport.get_replicas().items() if spec.host in hosts}
            if not (rounds := copies.find_exclusive_rounds(names)):
                return
            peers = (
                f"{name}: {view.statuses[name].problem or 'behind'}" for name in sorted(copies.held.keys() - names)
            )
            problem = f"this host has the only reachable copy of {describe_rounds(rounds)} ({'; '.join(peers)})"
            if time.monotonic() > deadline:
                if absent_names := view.list_absent():
                    return log_event(f"{problem}; keep its disk unless that of {' or '.join(absent_names)} is intact")
                raise UnavailableError(
                    f"{problem}, so its servers keep running; repeat the command later, or pass --allow-missing-rounds "
                    "and keep this host's disk"
                )
            if not has_logged:
                log_event(f"{problem}; waiting for a copy")
                has_logged = True
            await asyncio.sleep(_POLL_SECONDS)
    finally:
        await transport.close()
