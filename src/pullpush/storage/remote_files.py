"""Files at an fsspec URL, such as s3://bucket/night. Each file system finds its credentials in its usual way."""

import contextlib
import errno
import logging
import os
import posixpath
import re
import tempfile
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import Future
from functools import partial
from pathlib import Path
from typing import Any
from urllib.parse import unquote

from pullpush.errors import ConfigError, UnavailableError
from pullpush.files import compute_hash, create_directory, write_atomically
from pullpush.paths import parse_path

OBJECT_STORE_SCHEMES = "s3", "s3a", "gs", "gcs", "az", "abfs", "abfss"
"""The file systems that replace a file atomically and need no directories. fsspec's others overwrite in place."""
_URL_PATTERN = re.compile(r"(?P<scheme>[a-z][a-z0-9+.-]*)://(?P<user>[^/?#]*@)?(?P<path>[^?]*)(?P<query>\?.*)?", re.I)
_SECRET_PATTERN = re.compile(r"(?<=://)[^/?#]*@|\?.*", re.DOTALL)
_TIMEOUT_SECONDS = 30.0
_BYTES_PER_SECOND = 2**18
"""The rate by which a call's timeout grows with its size. fsspec reports no progress for an idle timeout."""
_TIMEOUT_FACTORS = 1, 4, 16
"""A call that times out is repeated with each later factor, which serves a link down to 16 KiB/s per call."""
_UNKNOWN_SIZE = 2**26

_logger = logging.getLogger(__name__)


def _remove_secrets(text: str) -> str:
    """Removes the user and the query of a URL in `text`. A query may be decoded, so all text after it is removed."""
    return _SECRET_PATTERN.sub("", text)


def _filter_log_record(record: logging.LogRecord) -> bool:
    """Removes the secrets from fsspec's messages. The `repr` of an HTTP error also has the request's headers."""
    if not record.args:
        record.msg = _remove_secrets(str(record.msg))
    elif isinstance(record.args, tuple):
        record.args = tuple(
            _remove_secrets(str(value)) if isinstance(value, str | Exception) else value for value in record.args
        )
    return True


logging.getLogger("fsspec.http").addFilter(_filter_log_record)


def _call_in_thread(function: Callable[[], Any], timeout_seconds: float) -> Any:
    """Returns `function()`, or raises TimeoutError. Unlike an executor's thread, a blocked daemon allows an exit."""
    future = Future[Any]()

    def run_function() -> None:
        try:
            future.set_result(function())
        except Exception as error:
            future.set_exception(error)

    threading.Thread(target=run_function, daemon=True).start()
    return future.result(timeout_seconds)


class RemoteLocation:
    """A remote file or directory. Each call has a timeout, and no message contains the URL's password or query.

    Methods raise ConfigError if access is denied or the name is invalid, and otherwise UnavailableError.
    """

    def __init__(self, url: re.Match[str]) -> None:
        scheme, user = url["scheme"].lower(), url["user"] or ""
        container = user if scheme in ("az", "abfs", "abfss") and ":" not in user else ""
        self._name = f"{url['scheme']}://{container}{url['path']}".rstrip("/")
        secrets = user.rstrip("@").partition(":")[2], (url["query"] or "")[1:]
        self._secrets = {text for secret in secrets for text in (secret, unquote(secret)) if text}
        self.is_directory_name = url["path"].endswith("/")
        self.is_object_store = scheme in OBJECT_STORE_SCHEMES
        self._has_bucket = False
        """Whether a call has found or stored a file, after which a "not found" of the service itself is an outage."""
        self._lock = threading.Lock()
        try:
            import fsspec

            # A synchronous file system passes the options that it does not know to its connection.
            options = {"use_listings_cache": False} if fsspec.get_filesystem_class(scheme).async_impl else {}
            open_url = partial(fsspec.core.url_to_fs, url.string, **options)
            self._file_system, self._root = open_url() if options else _call_in_thread(open_url, _TIMEOUT_SECONDS)
        except Exception as error:
            remedy = "; install fsspec's package for it, such as s3fs" if isinstance(error, ImportError) else ""
            raise ConfigError(f"{self} cannot be opened: {self._describe_error(error)}{remedy}") from None

    def __str__(self) -> str:
        return self._name

    def _describe_error(self, error: Exception) -> str:
        text = _remove_secrets(str(error)) or type(error).__name__
        for secret in self._secrets:
            text = text.replace(secret, "***")
        return text

    @contextlib.contextmanager
    def _access(self, name: str) -> Iterator[str]:
        """Yields the file system's path of `name`, and converts the file system's own exceptions."""
        try:
            yield posixpath.join(self._root, name) if name else self._root
        except Exception as error:
            is_permanent = (
                isinstance(error, PermissionError | NotImplementedError)
                or (isinstance(error, OSError) and error.errno == errno.EINVAL)
                or (isinstance(error, FileNotFoundError) and not self._has_bucket)
            )
            message = f"{posixpath.join(str(self), name).rstrip('/')} cannot be accessed: {self._describe_error(error)}"
            raise (ConfigError if is_permanent else UnavailableError)(message) from None

    def _call(self, size: int, function: Callable[..., Any], *arguments: object, **options: object) -> Any:
        """Calls a method of the file system that transfers `size` bytes."""
        call = partial(function, *arguments, **options)
        timeouts = [(_TIMEOUT_SECONDS + size / _BYTES_PER_SECOND) * factor for factor in _TIMEOUT_FACTORS]
        if not self._file_system.async_impl:  # Its threads would share one connection, and a call cannot be cancelled.
            with self._lock:
                return _call_in_thread(call, timeouts[-1])
        for timeout_seconds in timeouts[:-1]:
            try:
                return call(timeout=timeout_seconds)
            except TimeoutError:
                _logger.warning("A request to %s has timed out, and is repeated", self)
        return call(timeout=timeouts[-1])

    def is_file(self) -> bool:
        """Returns whether this location is an existing file."""
        with self._access("") as path:
            return bool(self._call(0, self._file_system.isfile, path))

    def is_prefix(self) -> bool:
        """Returns whether an object store has objects under this name, which can also be the name of an object."""
        with self._access("") as path, contextlib.suppress(PermissionError):  # An uploader need not list the bucket.
            return self.is_object_store and any(entry["name"] != path for entry in self._list_entries(path))
        return False

    def list_sizes(self, directory: str = "") -> dict[str, int | None]:
        """Returns the size of each name in `directory`, or {} if it is missing. A web server lists no sizes."""
        with self._access(directory) as path:
            return {posixpath.basename(entry["name"].rstrip("/")): entry["size"] for entry in self._list_entries(path)}

    def _list_entries(self, path: str) -> list[dict[str, Any]]:
        try:
            entries = list(self._call(0, self._file_system.ls, path, detail=True))
        except FileNotFoundError as error:
            # An object store answers for an empty prefix with an empty page. An error response, which is the cause of
            # this exception, comes from a missing bucket or from a gateway without a backend.
            if self.is_object_store and error.__cause__:
                raise
            return []
        self._has_bucket |= bool(entries)
        return entries

    def read_file(self, name: str = "", size: int | None = None) -> bytes | None:
        """Returns the content of `name`, by default of this location itself, or None if it is missing.

        `size` is the expected number of bytes, which sets the timeout.
        """
        with self._access(name) as path, contextlib.suppress(FileNotFoundError):
            return bytes(self._call(_UNKNOWN_SIZE if size is None else size, self._file_system.cat_file, path))
        return None

    def write_file(self, content: bytes, name: str = "") -> None:
        """Replaces `name`, by default this location itself. It creates no directory, which could be a bucket."""
        with self._access(name) as path:
            self._call(len(content), self._file_system.pipe_file, path, content)
        self._has_bucket = True

    def copy_file(self, source_name: str, name: str, size: int) -> bool:
        """Replaces `name` with `source_name`, of `size` bytes, on the server. Returns False if the source is gone."""
        try:
            with self._access(name) as path:
                self._call(size, self._file_system.cp_file, posixpath.join(self._root, source_name), path)
        except (ConfigError, UnavailableError):  # Services report a missing source with different errors.
            if self.read_file(source_name, size) is None:
                return False
            raise
        return True

    def delete_file(self, name: str) -> None:
        """Deletes `name` if it exists."""
        with self._access(name) as path, contextlib.suppress(FileNotFoundError):
            self._call(0, self._file_system.rm_file, path)


Location = Path | RemoteLocation


def parse_location(location: str | os.PathLike[str] | RemoteLocation) -> Location:
    """Returns a URL as a RemoteLocation, and anything else as `parse_path` does."""
    if isinstance(location, RemoteLocation):
        return location
    if not isinstance(location, str) or not (url := _URL_PATTERN.fullmatch(location)):
        return parse_path(location)
    scheme = url["scheme"].lower()
    if scheme in ("file", "local"):  # fsspec would not fsync.
        return _parse_file_url(location)
    if not url["user"] and re.match(r"[^/\[]*:(?!\d*/).*@", location.partition("://")[2]):
        raise ConfigError(f"{scheme}:... is a URL whose password has a `/`, `?` or `#`; percent-encode the password")
    if scheme == "memory" or "::" in url["path"].partition("/")[2] or "://" in url["path"]:
        raise ConfigError(f"{scheme}:... is a URL in memory or a chain of URLs, which may store nothing durably")
    if not url["path"].strip("/"):
        raise ConfigError(f"{scheme}:... is a URL without a bucket or a host")
    if url["query"] and scheme not in ("http", "https"):
        raise ConfigError(f"{scheme}:... is a URL with a `?`, and the file system would ignore what follows it")
    return RemoteLocation(url)


def _parse_file_url(url: str) -> Path:
    """Returns the path that `url` names according to RFC 8089. As in fsspec, `~`, `.` and `..` may start a path."""
    host, slash, path = url.partition("://")[2].partition("/")
    if host.lower() not in ("", "localhost", "~", ".", "..") or not slash:
        raise ConfigError("file:... is a URL with a host or without a path; write file:///PATH for a local path")
    return Path(("" if host.lower() == "localhost" else host) + slash + unquote(path)).expanduser().absolute()


@contextlib.contextmanager
def stage_file(location: Location, *, is_read: bool) -> Iterator[Path]:
    """Yields a local path that is uploaded to `location` after the block. With `is_read`, it is downloaded first.

    In a ConfigError from the block, the URL replaces the path.
    """
    if isinstance(location, Path):
        yield location
        return
    if location.is_directory_name or location.is_prefix():
        raise ConfigError(f"{location}/ names a directory; add the file's name")
    with tempfile.TemporaryDirectory(prefix="pullpush-") as directory:
        path = Path(directory, posixpath.basename(str(location)))
        if is_read and (content := location.read_file()) is not None:
            path.write_bytes(content)
        try:
            yield path
        except ConfigError as error:
            raise ConfigError(str(error).replace(str(path), str(location))) from None
        location.write_file(path.read_bytes())


def download_model(location: str) -> Path:
    """Returns the local path of a model file. A URL is downloaded, always to the same path in the user's cache."""
    if isinstance(remote := parse_location(location), Path):
        return remote
    if (content := remote.read_file()) is None:
        raise ConfigError(f"{remote} is not a file; export a model there, or give the URL of one")
    cache_directory = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache", "pullpush").absolute()
    path = cache_directory / f"{compute_hash(str(remote).encode())[:16]}-{posixpath.basename(str(remote))}"
    create_directory(cache_directory, 0o700)
    write_atomically(path, [content])
    return path
