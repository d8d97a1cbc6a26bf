"""Keeps a member waiting while its disk is full. It tells its clients so, and `status` shows that."""

import time
from http import HTTPStatus
from pathlib import Path

from pullpush.config import Config, ServerSpec
from pullpush.files import get_free_bytes
from pullpush.launcher.etcd.command import get_listen_addresses
from pullpush.launcher.etcd.tls_server import JsonHandler, TlsServer
from pullpush.logs import log_event

MIN_FREE_BYTES = 256 * 2**20
_POLL_SECONDS = 0.5


def is_space_lacking(directory: Path) -> bool:
    """Returns whether etcd cannot start in `directory`. It preallocates its log."""
    return get_free_bytes(directory) < MIN_FREE_BYTES


def wait_for_space(config: Config, member: ServerSpec, directory: Path) -> None:
    """Returns once the disk of `directory` has MIN_FREE_BYTES free."""
    if not is_space_lacking(directory):
        return
    message = f"the disk is full: {directory} has under {MIN_FREE_BYTES >> 20} MiB free for etcd"
    log_event(message, server=member.name)

    class Handler(JsonHandler):
        def do_POST(self) -> None:
            self.read_body()
            self.send_json(HTTPStatus.INSUFFICIENT_STORAGE, {"message": message})

    with TlsServer(config, member, get_listen_addresses(member)[0], Handler).serve_in_thread():
        while is_space_lacking(directory):
            time.sleep(_POLL_SECONDS)
