"""TCP proxies between one process and the servers of a loopback cluster, which stall or cut connections."""

import asyncio
import contextlib
import functools
import math
import random
import shutil

import msgspec

from pullpush.concurrency import LoopThread, race
from pullpush.launcher.local.ports import LOOPBACK


class Proxy:
    """Writes `cluster_file`, in which the servers `names` are behind proxies. Their `revision` keeps them there.

    Connections are cut after `idle_seconds` without data, or at each chunk sent to a server with `cut_probability`.
    Data from the servers is held back once `download_budget` bytes have passed.
    """

    def __init__(self, config, names, *, idle_seconds=None, cut_probability=0.0, download_budget=math.inf):
        self.idle_seconds = idle_seconds
        self.cut_probability = cut_probability
        self.download_budget = download_budget
        self.cut_count = 0
        self._thread = LoopThread()
        self._listeners = []
        servers = tuple(
            msgspec.structs.replace(server, port=self._thread.run(self._listen(server.port)), revision=1)
            if name in names
            else server
            for name, server in config.servers.items()
        )
        self.cluster_file = config.resolve_path(f"proxy-{id(self)}.toml")
        # The operator's versions of the cluster file, and the addresses that others have learned, would override these.
        directory = self.cluster_file.with_suffix("")
        directory.mkdir()
        for path in config.credentials_directory.glob("*.pem"):
            shutil.copy(path, directory)
        run = msgspec.structs.replace(config.run, credentials_directory=directory.name, data_directory=directory.name)
        msgspec.structs.replace(config.document, run=run, servers=servers).save(self.cluster_file)

    def close(self):
        async def close_listeners():
            for listener in self._listeners:
                listener.close()

        self._thread.close(close_listeners)

    async def _listen(self, server_port):
        self._listeners.append(
            await asyncio.start_server(functools.partial(self._relay_connection, server_port), LOOPBACK, 0)
        )
        return self._listeners[-1].sockets[0].getsockname()[1]

    async def _relay_connection(self, server_port, client_reader, client_writer):
        async def forward_chunks(reader, writer, timeout):
            while chunk := await reader.read(4096):
                if writer is client_writer:
                    while self.download_budget <= 0:
                        await asyncio.sleep(0.02)
                    self.download_budget -= len(chunk)
                elif random.random() < self.cut_probability:
                    raise TimeoutError
                if self.idle_seconds and not timeout.expired():
                    timeout.reschedule(asyncio.get_running_loop().time() + self.idle_seconds)
                writer.write(chunk)
                await writer.drain()

        with contextlib.suppress(OSError, asyncio.CancelledError), contextlib.closing(client_writer):
            server_reader, server_writer = await asyncio.open_connection(LOOPBACK, server_port)
            try:
                async with asyncio.timeout(None) as timeout:
                    await race(
                        forward_chunks(client_reader, server_writer, timeout),
                        forward_chunks(server_reader, client_writer, timeout),
                    )
            except TimeoutError:
                self.cut_count += 1
            finally:
                server_writer.close()
