"""The order in which a server runs the steps of TLS handshakes when more arrive than it can take."""

import asyncio
import threading

from pullpush.transport import handshakes
from pullpush.transport.handshakes import HandshakeQueue, HandshakeStep


def test_started_handshakes_go_first_then_the_newest_and_closed_ones_never(monkeypatch):
    monkeypatch.setattr(handshakes, "THREAD_COUNT", 1)
    may_run = threading.Event()
    finished_names = []

    def create_step(name):
        return HandshakeStep(may_run.wait, lambda _: finished_names.append(name), lambda: name == "closed")

    async def run_steps():
        queue = HandshakeQueue()
        for name in ("running", "next", "old", "started", "closed", "started later", "new"):
            queue.add_step(create_step(name), is_first=not name.startswith("started"))
        may_run.set()  # The event loop got here although a step was blocked.
        while "old" not in finished_names:
            await asyncio.sleep(0.01)

    asyncio.run(run_steps())
    assert finished_names == ["running", "next", "started", "started later", "new", "old"]
