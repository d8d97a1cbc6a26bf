"""An archive at an fsspec URL, such as s3://bucket/night. Its credentials come from the environment."""

import contextlib
import os
import posixpath
import re
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TypeVar

import numpy as np

from pullpush.algorithm.kernels import Bytes
from pullpush.errors import ConfigError, IntegrityError, PullPushError, UnavailableError
from pullpush.storage.redaction import redact_text
from pullpush.storage.store import ROUNDS_DIRECTORY_NAME, BaseStore, Store

_URL_PATTERN = re.compile(r"[a-z][\w+.:-]*://", re.IGNORECASE)
_VOLATILE_URL_PATTERN = re.compile(r"(^|::)(memory|cached|(block|file|simple)cache)(::|://)", re.IGNORECASE)
_MAX_CONCURRENT_READS = 16

_Result = TypeVar("_Result")


def is_url(location: str | os.PathLike[str]) -> bool:
    """Returns whether `location` is a URL and not a path."""
    return isinstance(location, str) and _URL_PATTERN.match(location) is not None


def open_store(location: str | os.PathLike[str]) -> BaseStore:
    """Returns the store in a directory or at a URL. Raises ConfigError if no installed package serves that URL."""
    if not is_url(location):
        return Store(Path(location))
    from fsspec.implementations.local import LocalFileSystem

    store = UrlStore(str(location))
    # fsspec does not fsync.
    return Store(Path(store.root)) if isinstance(store.file_system, LocalFileSystem) else store


def check_durable_location(location: str | os.PathLike[str]) -> None:
    """Raises ConfigError if reading a file back from `location` does not prove that the file is stored."""
    if is_url(location) and _VOLATILE_URL_PATTERN.search(str(location)):
        raise ConfigError(
            f"keep_rounds needs durable storage, but {redact_text(str(location))} is in memory or behind a local cache"
        )


class UrlStore(BaseStore):
    """Raises UnavailableError if the service does not answer, and ConfigError if it denies access."""

    def __init__(self, url: str) -> None:
        import fsspec

        self.location = redact_text(url).rstrip("/")
        try:
            self.file_system, self.root = fsspec.url_to_fs(url)
        except Exception as error:
            raise ConfigError(f"{self.location} cannot be opened: {redact_text(str(error))}") from None

    def create(self) -> None:
        with self._translate_errors(ROUNDS_DIRECTORY_NAME) as path:
            self.file_system.makedirs(path, exist_ok=True)

    def has_file(self, name: str) -> bool:
        # `exists` reports any error as a missing file.
        with self._translate_errors(name) as path, contextlib.suppress(FileNotFoundError):
            self.file_system.invalidate_cache()
            self.file_system.info(path)
            return True
        return False

    def list_round_files(self) -> list[str]:
        with self._translate_errors(ROUNDS_DIRECTORY_NAME) as path, contextlib.suppress(FileNotFoundError):
            self.file_system.invalidate_cache()
            return [posixpath.basename(entry) for entry in self.file_system.ls(path, detail=False)]
        return []

    def read_file(self, name: str, offset: int = 0, size: int = -1) -> Bytes:
        with self._translate_errors(name) as path, contextlib.suppress(FileNotFoundError):
            # The whole file, since a range past the end of a truncated one is an error of its own on some services.
            content = np.frombuffer(bytearray(self.file_system.cat_file(path)), np.uint8)[offset:]
            return content if size < 0 else content[:size]
        raise IntegrityError(f"{self.location}/{name} is missing")

    def write_file(self, name: str, pieces: Sequence[Bytes | bytes]) -> None:
        with self._translate_errors(name) as path:
            self.file_system.pipe_file(path, b"".join(np.frombuffer(piece, np.uint8).data for piece in pieces))

    def map_rounds(self, read: Callable[[int], _Result], rounds: Iterable[int]) -> list[_Result]:
        with ThreadPoolExecutor(_MAX_CONCURRENT_READS) as pool:
            return list(pool.map(read, rounds))

    @contextlib.contextmanager
    def _translate_errors(self, name: str) -> Iterator[str]:
        """Yields the path of `name`. Each file system has exceptions of its own, and they may quote the URL."""
        try:
            yield posixpath.join(self.root, name)
        except Exception as error:
            error_type: type[PullPushError] = UnavailableError
            if isinstance(error, PermissionError | FileNotFoundError):
                error_type = ConfigError
            elif "Checksum" in type(error).__name__:  # The service's own checksum, in botocore and in gcsfs.
                error_type = IntegrityError
            cause = redact_text(str(error)) or type(error).__name__
            raise error_type(f"{self.location}/{name} cannot be accessed: {cause}") from None
