"""The JSON lines that servers and launchers log to standard error."""

import contextlib
import json
import logging
import os
import time

MAX_WORKER_MESSAGE_LENGTH = 4000
"""Limits log messages about a worker, since a parser's error quotes input that the worker controls."""


class JsonFormatter(logging.Formatter):
    """Formats the records of one server. A record's `worker` attribute becomes a field."""

    def __init__(self, server: str) -> None:
        super().__init__()
        self._server = server

    def format(self, record: logging.LogRecord) -> str:
        fields: dict[str, object] = {"server": self._server}
        message = super().format(record)
        if hasattr(record, "worker"):
            fields["worker"] = record.worker
            message = message[:MAX_WORKER_MESSAGE_LENGTH]
        return _format_line(record.created, record.levelname.lower(), fields, message)


def log_event(message: str, level: str = "warning", **fields: object) -> None:
    """Logs one line with a single write, so that it does not interleave with the output of child processes."""
    with contextlib.suppress(OSError):  # A log on a full disk must not stop the servers.
        os.write(2, _format_line(time.time(), level, fields, message).encode() + b"\n")


def _format_line(timestamp: float, level: str, fields: dict[str, object], message: str) -> str:
    return json.dumps({"time": round(timestamp, 3), "level": level, **fields, "message": message})
