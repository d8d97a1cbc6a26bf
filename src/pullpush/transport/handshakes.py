"""Runs a server's TLS handshakes on threads, in an order that avoids collapse when thousands of workers connect.

A handshake takes 1 to 6 ms, depending on the host's OpenSSL configuration. On the event loop and in order of arrival, a
large fleet's handshakes would cost the leader its lease, and each would end only after its client had timed out.
"""

import asyncio
from collections import deque
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

THREAD_COUNT = 2


class HandshakeStep(NamedTuple):
    """`run` is called on a thread unless `is_obsolete`, and then `finish` on the event loop with its future."""

    run: Callable[[], None]
    finish: Callable[[asyncio.Future[None]], None]
    is_obsolete: Callable[[], bool]


class HandshakeQueue:
    """Continues started handshakes first, and then starts the newest, whose client is the least likely to time out."""

    def __init__(self) -> None:
        self._executor = ThreadPoolExecutor(THREAD_COUNT)
        self._first_steps: list[HandshakeStep] = []
        self._later_steps: deque[HandshakeStep] = deque()
        self._running_count = 0

    def add_step(self, step: HandshakeStep, *, is_first: bool) -> None:
        """Queues the next step of one connection."""
        (self._first_steps if is_first else self._later_steps).append(step)
        self._start_steps()

    def _start_steps(self) -> None:
        # One more step than there are threads, so that no thread idles until the event loop's next iteration.
        while self._running_count <= THREAD_COUNT and (self._later_steps or self._first_steps):
            step = self._later_steps.popleft() if self._later_steps else self._first_steps.pop()
            if not step.is_obsolete():
                self._running_count += 1
                future = asyncio.get_running_loop().run_in_executor(self._executor, step.run)
                future.add_done_callback(step.finish)
                future.add_done_callback(self._release_thread)

    def _release_thread(self, _: asyncio.Future[None]) -> None:
        self._running_count -= 1
        self._start_steps()
