"""Atomic, durable and checksummed files."""

import errno
import os
import secrets
import shutil
from collections.abc import Sequence
from pathlib import Path

import numpy as np
from blake3 import blake3

from pullpush.algorithm.kernels import Bytes
from pullpush.errors import IntegrityError

TEMPORARY_SUFFIX = ".tmp"
_DIGEST_SIZE = 32


def compute_hash(payload: Bytes | bytes) -> str:
    """Returns the BLAKE3 hash of a payload."""
    return blake3(np.frombuffer(payload, np.uint8).data).hexdigest()


def sync_directory(directory: Path) -> None:
    """Makes the directory's entries survive a power loss."""
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def create_directory(directory: Path, mode: int = 0o777) -> None:
    """Creates a directory and its parents so that they survive a power loss."""
    if not directory.is_dir():
        create_directory(directory.parent)
        directory.mkdir(mode, exist_ok=True)
        sync_directory(directory.parent)


def write_atomically(path: Path, pieces: Sequence[Bytes | bytes], mode: int = 0o666, *, fsync: bool = False) -> None:
    """Replaces `path` with the concatenated pieces. A reader gets the old or the new content."""
    temporary = path.with_name(f"{path.name}.{secrets.token_hex(4)}{TEMPORARY_SUFFIX}")
    try:
        with open(os.open(temporary, os.O_WRONLY | os.O_CREAT | os.O_EXCL, mode), "wb") as file:
            file.writelines(np.frombuffer(piece, np.uint8).data for piece in pieces)
            if fsync:
                file.flush()
                os.fsync(file.fileno())
        temporary.replace(path)
    finally:
        temporary.unlink(missing_ok=True)


def write_durably(path: Path, pieces: Sequence[Bytes | bytes], mode: int = 0o666) -> None:
    """Like `write_atomically`. After a power loss `path` has the old content or, once this has returned, the new."""
    write_atomically(path, pieces, mode, fsync=True)
    sync_directory(path.parent)


def get_free_bytes(path: Path) -> int:
    """Returns the free space on the disk that holds `path`, or that would if it existed."""
    return shutil.disk_usage(next(filter(Path.exists, (path, *path.absolute().parents)))).free


def is_disk_full(error: OSError) -> bool:
    """Returns whether a write failed for lack of space."""
    return error.errno in (errno.ENOSPC, errno.EDQUOT)


def append_digest(pieces: Sequence[Bytes | bytes]) -> list[Bytes | bytes]:
    """Returns the pieces, followed by their BLAKE3 digest."""
    digest = blake3()
    for piece in pieces:
        digest.update(np.frombuffer(piece, np.uint8).data)
    return [*pieces, digest.digest()]


def remove_digest(content: Bytes, file_name: str) -> Bytes:
    """Returns `content` without its digest. Raises IntegrityError if that does not match."""
    payload = content[:-_DIGEST_SIZE]
    if blake3(payload.data).digest() != content[-_DIGEST_SIZE:].tobytes():
        raise IntegrityError(f"{file_name} does not match its checksum")
    return payload


def write_checked(path: Path, pieces: Sequence[Bytes | bytes]) -> None:
    """Writes the pieces durably, followed by their BLAKE3 digest."""
    write_durably(path, append_digest(pieces))


def read_range(path: Path, offset: int = 0, size: int = -1) -> Bytes:
    """Returns up to `size` bytes. Raises IntegrityError if the file is missing or unreadable."""
    try:
        return np.fromfile(path, np.uint8, count=size, offset=offset)
    except (OSError, ValueError) as error:
        raise IntegrityError(f"{path} cannot be read: {error}") from None


def read_checked(path: Path) -> Bytes:
    """Returns what `write_checked` wrote. Raises IntegrityError if the file is missing or damaged."""
    return remove_digest(read_range(path), str(path))
