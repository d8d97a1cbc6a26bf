"""Sends a running evaluator's results to the replicas, for readers on other hosts."""

import contextlib
import threading
from collections.abc import Iterator

import msgspec
from msgspec.structs import replace

from pullpush.client import Client
from pullpush.inspection.evaluation import decode_evaluations
from pullpush.inspection.run_files import RunFiles

_INTERVAL_SECONDS = 1.0


@contextlib.contextmanager
def publish_evaluations(files: RunFiles) -> Iterator[None]:
    """Sends the whole evaluations file, and then its new lines until the `with` block ends."""
    if files.is_archive:
        yield
        return
    stop_event = threading.Event()
    thread = threading.Thread(target=_send_new_lines, args=[files, stop_event], daemon=True)
    thread.start()
    try:
        yield
    finally:
        stop_event.set()
        thread.join()


def _send_new_lines(files: RunFiles, stop_event: threading.Event) -> None:
    """A request without lines is the heartbeat, which must go on during a long evaluation."""
    offset = 0
    is_last_pass = False
    with Client(files.source) as client, files.evaluations_file.open("rb") as file:
        while not is_last_pass:
            is_last_pass = stop_event.wait(_INTERVAL_SECONDS)
            file.seek(offset)
            content, newline, _ = file.read().rpartition(b"\n")
            # The gate does not use the accuracy by class, which is most of a line.
            evaluations = [replace(entry, class_accuracies=[]) for entry in decode_evaluations(content.splitlines())]
            if client.store_evaluations(list(map(msgspec.json.encode, evaluations))):
                offset += len(content) + len(newline)
