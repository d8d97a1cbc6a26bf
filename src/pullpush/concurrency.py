"""asyncio patterns that servers, workers and the client share.

They do not use `TaskGroup`: on Python 3.11, a child's failure leaves the parent task marked as cancelling, so an
enclosing `asyncio.timeout` later raises CancelledError in place of TimeoutError. journal/plumbing.md.
"""

import asyncio
import atexit
import concurrent.futures
import contextlib
import logging
import os
import random
import sys
import threading
from collections.abc import Awaitable, Callable, Coroutine, Iterable
from typing import Any, TypeVar

import uvloop

from pullpush.errors import IntegrityError, PullPushError, RefusedError, UnavailableError

RETRY_SECONDS = 0.1
TRANSIENT_ERRORS = (UnavailableError, RefusedError, IntegrityError)

_Result = TypeVar("_Result")
_Option = TypeVar("_Option")
_logger = logging.getLogger(__name__)
_jitter = random.SystemRandom()  # Forked workers would share a seeded generator.
_background_tasks: set[asyncio.Task[Any]] = set()


class Signal:
    """Wakes every waiting task when some shared state changes.

    Unlike `asyncio.Condition` it has no lock, so synchronous code such as a protocol callback can call `notify`.
    """

    def __init__(self) -> None:
        self._event = asyncio.Event()

    def notify(self) -> None:
        """Wakes the current waiters."""
        self._event.set()
        self._event = asyncio.Event()

    async def wait(self, timeout_seconds: float | None = None) -> None:
        """Returns at the next change, or after the timeout."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout_seconds):
                await self._event.wait()

    async def wait_until(self, predicate: Callable[[], object], timeout_seconds: float | None = None) -> bool:
        """Returns whether `predicate` became true before the timeout."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout_seconds):
                while not predicate():
                    await self._event.wait()
        return bool(predicate())


def start_task(coroutine: Coroutine[Any, Any, _Result]) -> asyncio.Task[_Result]:
    """Starts a task that need not be awaited. Only an unexpected exception is logged."""

    def handle_completion(task: asyncio.Task[_Result]) -> None:
        _background_tasks.discard(task)
        if not task.cancelled() and (error := task.exception()) and not isinstance(error, PullPushError | OSError):
            _logger.error("a background task failed", exc_info=error)

    task = asyncio.create_task(coroutine)
    _background_tasks.add(task)
    task.add_done_callback(handle_completion)
    return task


async def gather_all(coroutines: Iterable[Coroutine[Any, Any, _Result]]) -> list[_Result]:
    """Returns all results. The first exception is raised unwrapped, and cancels the other coroutines."""
    tasks = [start_task(coroutine) for coroutine in coroutines]
    try:
        return await wait_for_future(asyncio.gather(*tasks))
    finally:
        for task in tasks:
            task.cancel()


async def wait_for_future(gathered: asyncio.Future[_Result]) -> _Result:
    """Awaits the result of `asyncio.gather`, which by itself can replace a cancellation with a child's exception."""
    # Marks the exception as retrieved, which a cancelled caller never does.
    gathered.add_done_callback(asyncio.Future.exception)
    try:
        return await asyncio.shield(gathered)
    finally:
        gathered.cancel()


async def race(*coroutines: Coroutine[Any, Any, _Result]) -> _Result:
    """Returns the result, or raises the exception, of the first coroutine to finish, after cancelling the others."""
    tasks = [start_task(coroutine) for coroutine in coroutines]
    try:
        done, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        return next(task for task in tasks if task in done).result()
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.wait(tasks)


async def try_each(options: Iterable[_Option], attempt: Callable[[_Option], Awaitable[_Result]]) -> _Result:
    """Returns the result of `attempt` for the first option that succeeds. Raises UnavailableError if none does."""
    causes = []
    for option in options:
        try:
            return await attempt(option)
        except TRANSIENT_ERRORS as error:
            causes.append(str(error))
    raise UnavailableError("; ".join(causes) or "there is no server to ask")


def _compute_backoff(previous_seconds: float, error: Exception) -> float:
    if isinstance(error.__cause__, TimeoutError):  # The server may be overloaded with handshakes.
        return min(4 * previous_seconds, 5.0)
    return min(2 * previous_seconds, 1.0)


async def maintain_tasks(
    list_names: Callable[[], Iterable[str]], run: Callable[[str], Coroutine[Any, Any, None]]
) -> None:
    """Keeps `run(name)` running for every listed name, restarting it whenever it ends. Never returns."""

    async def run_repeatedly(name: str) -> None:
        delay = RETRY_SECONDS
        while True:
            try:
                await run(name)
                delay = RETRY_SECONDS
            except TRANSIENT_ERRORS as error:
                delay = _compute_backoff(delay, error)
            await asyncio.sleep(delay * _jitter.uniform(0.5, 1))

    tasks: dict[str, asyncio.Task[None]] = {}
    try:
        while True:
            names = set(list_names())
            for name in [name for name, task in tasks.items() if name not in names or task.done()]:
                tasks.pop(name).cancel()
            tasks |= {name: start_task(run_repeatedly(name)) for name in names - tasks.keys()}
            await asyncio.sleep(2)
    finally:
        for task in tasks.values():
            task.cancel()


def get_core_count() -> int:
    """Returns the number of cores that this process may use."""
    return len(os.sched_getaffinity(0)) if sys.platform == "linux" else os.cpu_count() or 1


def create_event_loop() -> asyncio.AbstractEventLoop:
    """Returns a uvloop that does not log a write that races with a connection reset; the request itself raises."""

    def handle_exception(loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
        message = context["message"]
        # uvloop leaves the future of a handshake unread if its connection attempt has timed out meanwhile.
        is_unread = message.startswith("Future exception was never retrieved")
        is_abandoned = is_unread and isinstance(context.get("exception"), ConnectionResetError)
        if not (is_abandoned or message.startswith("Fatal error on SSL")):
            loop.default_exception_handler(context)

    loop = uvloop.new_event_loop()
    loop.set_exception_handler(handle_exception)
    return loop


class _LateExecutor(concurrent.futures.ThreadPoolExecutor):
    """An executor that keeps working after the main thread has exited, when the standard executor refuses all work."""

    def submit(
        self, function: Callable[..., _Result], /, *arguments: Any, **keywords: Any
    ) -> concurrent.futures.Future[_Result]:
        try:
            return super().submit(function, *arguments, **keywords)
        except RuntimeError as error:
            if "interpreter shutdown" not in str(error):
                raise
        # This blocks the event loop, but Python 3.12 cannot start a thread at this point either.
        future = concurrent.futures.Future[_Result]()
        future.set_result(function(*arguments, **keywords))
        return future


class LoopThread:
    """An event loop on a daemon thread, for the blocking interfaces."""

    def __init__(self) -> None:
        self.loop = create_event_loop()
        self.loop.set_default_executor(_LateExecutor())
        self._thread = threading.Thread(target=self.loop.run_forever, name="pullpush", daemon=True)
        self._thread.start()
        atexit.register(self._stop)  # A uvloop thread that wakes during interpreter shutdown crashes the process.

    def _stop(self) -> None:
        if self._thread.is_alive():
            self.loop.call_soon_threadsafe(self.loop.stop)
            self._thread.join()

    def submit(self, coroutine: Coroutine[Any, Any, _Result]) -> concurrent.futures.Future[_Result]:
        """Starts a coroutine on the loop."""
        return asyncio.run_coroutine_threadsafe(coroutine, self.loop)

    def run(self, coroutine: Coroutine[Any, Any, _Result]) -> _Result:
        """Runs a coroutine on the loop and returns its result. An interrupt cancels it."""
        future = self.submit(coroutine)
        try:
            return future.result()
        finally:
            future.cancel()

    def close(self, cleanup: Callable[[], Awaitable[None]] | None = None) -> None:
        """Cancels all tasks, runs `cleanup` and stops the thread. Later calls do nothing."""

        async def cancel_tasks() -> None:
            tasks = asyncio.all_tasks() - {asyncio.current_task()}
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)
            if cleanup:
                await cleanup()

        if self._thread.is_alive():
            self.run(cancel_tasks())
            self._stop()
            self.loop.close()
        atexit.unregister(self._stop)
