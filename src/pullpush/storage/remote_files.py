"""Files at an fsspec URL, such as s3://bucket/night. Each file system finds its credentials in its usual way."""

import contextlib
import errno
import os
import posixpath
import re
import tempfile
from collections.abc import Iterator
from pathlib import Path
from urllib.parse import unquote

from pullpush.errors import ConfigError, UnavailableError
from pullpush.files import compute_hash, create_directory, write_atomically
from pullpush.paths import parse_path

_URL_PATTERN = re.compile(r"(?P<scheme>[a-z][a-z0-9+.-]*)://(?P<user>[^/?#]*@)?(?P<path>[^?]*)(?P<query>\?.*)?", re.I)


class RemoteLocation:
    """A remote file or directory. No error message contains the URL's password or query.

    Methods raise ConfigError if access is denied or the name is invalid, and otherwise UnavailableError.
    """

    def __init__(self, url: re.Match[str]) -> None:
        self._name = f"{url['scheme']}://{url['path']}".rstrip("/")
        secrets = (url["user"] or "").rstrip("@").partition(":")[2], (url["query"] or "")[1:]
        self._secrets = {text for secret in secrets for text in (secret, unquote(secret)) if text}
        self.is_directory_name = url["path"].endswith("/")
        try:
            import fsspec

            self._file_system, self._root = fsspec.core.url_to_fs(url.string, use_listings_cache=False)
        except Exception as error:
            remedy = "; install fsspec's package for it, such as s3fs" if isinstance(error, ImportError) else ""
            raise ConfigError(f"{self} cannot be opened: {self._describe_error(error)}{remedy}") from None

    def __str__(self) -> str:
        return self._name

    def _describe_error(self, error: Exception) -> str:
        text = str(error) or type(error).__name__
        for secret in self._secrets:
            text = text.replace(secret, "***")
        return text

    @contextlib.contextmanager
    def _access(self, name: str) -> Iterator[str]:
        """Yields the file system's path of `name`, and converts the file system's own exceptions."""
        try:
            yield posixpath.join(self._root, name) if name else self._root
        except Exception as error:
            is_invalid = isinstance(error, OSError) and error.errno == errno.EINVAL
            is_permanent = is_invalid or isinstance(error, PermissionError | FileNotFoundError | NotImplementedError)
            message = f"{posixpath.join(str(self), name).rstrip('/')} cannot be accessed: {self._describe_error(error)}"
            raise (ConfigError if is_permanent else UnavailableError)(message) from None

    def is_file(self) -> bool:
        """Returns whether this location is an existing file."""
        with self._access("") as path:
            return bool(self._file_system.isfile(path))

    def list_names(self, directory: str = "") -> list[str]:
        """Returns the names in `directory`, or [] if it is missing."""
        with self._access(directory) as path, contextlib.suppress(FileNotFoundError):
            return [posixpath.basename(entry) for entry in self._file_system.ls(path, detail=False)]
        return []

    def read_file(self, name: str = "") -> bytes | None:
        """Returns the content of `name`, by default of this location itself, or None if it is missing."""
        with self._access(name) as path, contextlib.suppress(FileNotFoundError):
            return bytes(self._file_system.cat_file(path))
        return None

    def write_file(self, content: bytes, name: str = "") -> None:
        """Replaces `name`, by default this location itself, and creates its missing parents."""
        with self._access(name) as path:
            try:
                self._file_system.pipe_file(path, content)
            except FileNotFoundError:  # Object stores need no directories, and their users may not list buckets.
                self._file_system.makedirs(posixpath.dirname(path), exist_ok=True)
                self._file_system.pipe_file(path, content)


Location = Path | RemoteLocation


def parse_location(location: str | os.PathLike[str] | RemoteLocation) -> Location:
    """Returns a URL as a RemoteLocation, and anything else as `parse_path` does."""
    if isinstance(location, RemoteLocation):
        return location
    if not isinstance(location, str) or not (url := _URL_PATTERN.fullmatch(location)):
        return parse_path(location)
    scheme = url["scheme"].lower()
    if scheme in ("file", "local"):  # fsspec would not fsync.
        return Path(location.partition("://")[2]).expanduser().absolute()
    if scheme == "memory" or "::" in url["path"].partition("/")[2] or "://" in url["path"]:
        raise ConfigError(f"{scheme}:... is a URL in memory or a chain of URLs, which may store nothing durably")
    if not url["path"].strip("/"):
        raise ConfigError(f"{scheme}:... is a URL without a bucket or a host")
    if url["query"] and scheme not in ("http", "https"):
        raise ConfigError(f"{scheme}:... is a URL with a `?`, and the file system would ignore what follows it")
    return RemoteLocation(url)


@contextlib.contextmanager
def stage_file(location: Location, *, is_read: bool) -> Iterator[Path]:
    """Yields a local path that is uploaded to `location` after the block. With `is_read`, it is downloaded first.

    In a ConfigError from the block, the URL replaces the path.
    """
    if isinstance(location, Path):
        yield location
        return
    if location.is_directory_name:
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
