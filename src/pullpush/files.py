"""Atomic, durable and checksummed files."""

import contextlib
import errno
import os
import secrets
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path

import numpy as np
from blake3 import blake3

from pullpush.algorithm.kernels import Bytes
from pullpush.errors import IntegrityError

TEMPORARY_SUFFIX = ".tmp"
_DIGEST_SIZE = 32

_pinned_paths: dict[Path, os.stat_result] = {}


def compute_hash(payload: Bytes | bytes) -> str:
    """Returns the BLAKE3 hash of a payload."""
    return blake3(np.frombuffer(payload, np.uint8).data).hexdigest()


@contextlib.contextmanager
def pin_path(path: Path) -> Iterator[None]:
    """Makes every write of this process fail once `path` no longer names its current inode.

    Files are written by path, so a process could otherwise write into a new run that reuses its directory's name.
    """
    descriptor = os.open(path, os.O_RDONLY)  # An open descriptor prevents the reuse of the inode number.
    _pinned_paths[path] = os.fstat(descriptor)
    try:
        yield
    finally:
        del _pinned_paths[path]
        os.close(descriptor)


def check_pinned_paths() -> None:
    """Raises OSError if a path of `pin_path` was moved, deleted or replaced."""
    for path, expected in list(_pinned_paths.items()):
        with contextlib.suppress(FileNotFoundError, NotADirectoryError):
            if os.path.samestat(path.stat(), expected):
                continue
        raise OSError(errno.ESTALE, f"{path} was moved, deleted or replaced while this process was using it")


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
        check_pinned_paths()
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
        # If the directory is replaced after this check, the rename fails: `temporary` is in the old directory.
        check_pinned_paths()
        temporary.replace(path)
    finally:
        temporary.unlink(missing_ok=True)


def write_durably(path: Path, pieces: Sequence[Bytes | bytes], mode: int = 0o666) -> None:
    """Like `write_atomically`, with fsync: once the call has returned, the new content survives a power loss."""
    write_atomically(path, pieces, mode, fsync=True)
    sync_directory(path.parent)


def write_in_place(path: Path, pieces: Iterable[Bytes | bytes]) -> None:
    """Overwrites `path` without fsync. Unlike a rename, an overwrite does not force a disk write for each version."""
    with open(os.open(path, os.O_WRONLY | os.O_CREAT, 0o600), "wb") as file:
        file.writelines(np.frombuffer(piece, np.uint8).data for piece in pieces)
        file.truncate()


def append_digest(pieces: Sequence[Bytes | bytes]) -> list[Bytes | bytes]:
    """Returns the pieces and their BLAKE3 digest, which is the content that `read_checked` expects."""
    digest = blake3()
    for piece in pieces:
        digest.update(np.frombuffer(piece, np.uint8).data)
    return [*pieces, digest.digest()]


def write_checked(path: Path, pieces: Sequence[Bytes | bytes]) -> None:
    """Writes the pieces durably, followed by their BLAKE3 digest."""
    write_durably(path, append_digest(pieces))


def append_lines(path: Path, lines: Sequence[bytes]) -> None:
    """Creates `path` if it is missing, ends a partial line that a crash left, and adds `lines` durably."""
    check_pinned_paths()
    with path.open("a+b") as file:
        file.seek(max(file.tell() - 1, 0))
        if file.read() not in (b"", b"\n"):
            file.write(b"\n")
        file.write(b"".join(line + b"\n" for line in lines))
        file.flush()
        os.fsync(file.fileno())
    sync_directory(path.parent)


def read_lines(path: Path) -> list[bytes] | None:
    """Returns the lines of `path`, or None if it is missing."""
    return path.read_bytes().splitlines() if path.exists() else None


def evict_from_page_cache(path: Path) -> None:
    """Makes the next read of a synced file come from the disk, on systems that have `posix_fadvise`."""
    if hasattr(os, "posix_fadvise"):
        with contextlib.suppress(OSError), path.open("rb") as file:  # The caller's read reports a missing file.
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def read_range(path: Path, offset: int = 0, size: int = -1) -> Bytes:
    """Returns up to `size` bytes. Raises IntegrityError if the file is missing or unreadable."""
    try:
        return np.fromfile(path, np.uint8, count=size, offset=offset)
    except (OSError, ValueError) as error:
        raise IntegrityError(f"{path} cannot be read: {error}") from None


def read_checked(path: Path) -> Bytes:
    """Returns what `write_checked` wrote. Raises IntegrityError if the file is missing or damaged."""
    return remove_digest(read_range(path), str(path))


def remove_digest(content: Bytes, name: str) -> Bytes:
    """Reverses `append_digest`. Raises IntegrityError, with the file's `name`, if the digest does not match."""
    payload = content[:-_DIGEST_SIZE]
    if blake3(payload.data).digest() != content[-_DIGEST_SIZE:].tobytes():
        raise IntegrityError(f"{name} does not match its checksum")
    return payload
