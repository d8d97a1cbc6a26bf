"""A worker with a valid certificate that stays connected and misbehaves in every round."""

import asyncio
import contextlib
import itertools
import secrets

import msgspec
import numpy as np

from pullpush.algorithm.codec import encode
from pullpush.concurrency import LoopThread, race
from pullpush.protocol import routes
from pullpush.protocol.messages import PROTOCOL_VERSION, ContributionHeader, WorkerReport
from pullpush.storage.model_state import Slicing
from pullpush.transport.client import CONTRIBUTION_HEADER, VERSION_HEADER, WORKER_HEADER
from pullpush.transport.credentials import Identity, create_tls_context, find_worker_identity
from pullpush.worker.connection import Connection

BEHAVIORS = {
    "silent": ("stay_silent", "sent"),
    "stale": ("send_stale", "late"),
    "duplicate": ("send_duplicates", "duplicate"),
    "truncated": ("send_truncated", "sent"),
    "oversized": ("send_oversized", "wrong-size"),
    "dripping": ("send_slowly", "late"),
    "non-finite": ("send_non_finite", "non-finite"),
    "overflowing": ("send_overflowing", "non-finite"),
    "inconsistent": ("send_inconsistent", "accepted"),
    "forbidden": ("call_server_path", "forbidden"),
    "reporting": ("report_divergence", "sent"),
    "flooding": ("exceed_request_limit", "busy"),
    "not reading": ("leave_downloads_unread", "sent"),
}
"""The method that it repeats, and a reply that it must get."""


@contextlib.asynccontextmanager
async def open_request(config, worker, server_name, path, content_length=0, header=b""):
    """Sends the head of a request as a worker, and yields the streams."""
    fields = f"Host: a\r\nContent-Length: {content_length}\r\n{VERSION_HEADER}: {PROTOCOL_VERSION}"
    identity = find_worker_identity(config, worker)
    fields += f"\r\n{WORKER_HEADER}: {worker}" if identity.is_host else ""
    server = config.servers[server_name]
    server_name = Identity(server.role, server.name).dns_name
    context = create_tls_context(config, identity)
    reader, writer = await asyncio.open_connection(server.host, server.port, ssl=context, server_hostname=server_name)
    try:
        writer.write(f"POST {path} HTTP/1.1\r\n{fields}\r\n{CONTRIBUTION_HEADER}: ".encode() + header + b"\r\n\r\n")
        yield reader, writer
    finally:
        writer.transport.abort()


async def read_reply(reader):
    """Returns the reason of a refusal, "accepted", or any other status code."""
    status = (await reader.readuntil(b"\r\n\r\n")).split()[1].decode()
    if status == "409":
        return (await reader.readuntil(b'",'))[2:-2].decode()
    return "accepted" if status == "200" else status


class HostileWorker:
    """`replies` collects what the servers answered. A payload that counted would show in every worker's marks."""

    def __init__(self, config, index, behavior):
        self.replies = set()
        self._config = config
        self._index = index
        self._thread = LoopThread()
        self._future = self._thread.submit(self._repeat_behavior(getattr(self, BEHAVIORS[behavior][0])))

    def close(self):
        if self._future.done():
            self._future.result()
        self._thread.close(self._connection.transport.close)

    async def _repeat_behavior(self, run_behavior):
        self._connection = Connection(self._config, self._index)
        self._slicing = Slicing((await self._connection.join_run()).manifest)
        while True:
            self._announcement = await self._connection.wait_for_head(0)
            if self._announcement.placement.sites:
                with contextlib.suppress(OSError, asyncio.IncompleteReadError):
                    self.replies.update(await run_behavior())
            await asyncio.sleep(0.05)

    async def _wait_for_commit(self):
        await self._connection.wait_for_head(self._announcement.head.round + 1)
        return ["sent"]

    def _open_request(self, index, path, *arguments):
        target = self._announcement.placement.get_upload_target(self._config.worker_sites[self._index], index)
        return open_request(self._config, self._index, target, path, *arguments)

    def _open_upload(self, index, content_length, **changes):
        head = self._announcement.head
        fields = {"run_id": self._slicing.manifest.run_id, "round": head.round + 1, "parent_hash": head.model_hash}
        fields |= {"nonce": "a", "steps": self._config.run.local_steps, "train_seconds": 1e7, "projected_seconds": 1e7}
        header = msgspec.json.encode(ContributionHeader(**fields | changes))
        return self._open_request(index, f"/contribute/{index}", content_length, header)

    def _create_payload(self, index, value=1.0):
        if channel := self._slicing.get_channel(index):
            return bytes(channel.size)
        values = np.full(self._slicing.get_value_count(index), value, np.float32)
        return encode(values, self._config.algorithm.upload_bits).tobytes()

    async def _upload(self, index, value=1.0, **changes):
        payload = self._create_payload(index, value)
        async with self._open_upload(index, len(payload), **changes) as (reader, writer):
            writer.write(payload)
            return await read_reply(reader)

    async def _upload_all_but_first(self):
        """The one invalid slice is then all that keeps the contribution out."""
        await asyncio.gather(*map(self._upload, self._slicing.indices[1:]))

    async def stay_silent(self):
        return await self._wait_for_commit()

    async def send_stale(self):
        head = self._announcement.head
        return [
            await self._upload(index, round=head.round, parent_hash=head.parent_hash) for index in self._slicing.indices
        ]

    async def send_duplicates(self):
        return [await self._upload(0, nonce=nonce) for nonce in "ab"]

    async def send_truncated(self):
        await self._upload_all_but_first()
        payload = self._create_payload(0)
        async with self._open_upload(0, len(payload)) as (_, writer):
            writer.write(payload[:-1])
            await asyncio.sleep(0.05)
        return ["sent"]

    async def send_oversized(self):
        async with self._open_upload(0, 2**40) as (reader, writer):
            writer.write(bytes(2**20))
            return [await read_reply(reader)]

    async def send_slowly(self):
        async def write_bytes(writer):
            while True:
                writer.write(b"\0")
                await asyncio.sleep(0.05)

        await self._upload_all_but_first()
        async with self._open_upload(0, len(self._create_payload(0))) as (reader, writer):
            return [await race(write_bytes(writer), read_reply(reader))]

    async def send_non_finite(self, value=np.nan):
        await self._upload_all_but_first()
        return [await self._upload(0, value)]

    async def send_overflowing(self):
        return await self.send_non_finite(1e38)

    async def send_inconsistent(self):
        replies = await asyncio.gather(
            *(self._upload(index, nonce=secrets.token_hex(8)) for index in self._slicing.indices)
        )
        await self._wait_for_commit()
        return replies

    async def call_server_path(self):
        async with self._open_request(0, "/link") as (reader, _):
            return [await read_reply(reader)]

    async def report_divergence(self):
        for _ in range(100):
            await self._connection.send_report(WorkerReport("diverged", self._announcement.head.round + 1))
        return ["sent"]

    async def exceed_request_limit(self):
        """Each request waits for an attempt that will never exist. The workers of a host share their limits."""
        hosts = self._config.worker_hosts
        request_count = 70 * hosts.count(hosts[self._index])
        path = routes.CANDIDATE.get_path(10**6, "a", 0)
        async with contextlib.AsyncExitStack() as stack:
            requests = (stack.enter_async_context(self._open_request(0, path)) for _ in range(request_count))
            streams = await asyncio.gather(*requests)
            return await asyncio.gather(*(read_reply(reader) for reader, _ in streams))

    async def leave_downloads_unread(self):
        commit = (await self._connection.join_run()).commits[0]
        async with contextlib.AsyncExitStack() as stack:
            for index in itertools.islice(itertools.cycle(self._slicing.indices), 16):
                path = routes.CACHED_SNAPSHOT.get_path(commit.round, commit.attempt, index)
                await stack.enter_async_context(self._open_request(0, path))
            return await self._wait_for_commit()
