"""Converts what a user gives as a path. A URL is never one; see `parse_location` and journal/urls.md."""

import os
import re
from os import PathLike
from pathlib import Path

from pullpush.errors import ConfigError

# `Path` turns `s3://bucket` into `s3:/bucket`, and rclone and scp take `remote:bucket`, so no slash is needed. A digit
# after the colon is left to names with a time of day.
_URL_PATTERN = re.compile(r"\s*[a-z][\w+.@-]*:(?!\d)|.*://", re.IGNORECASE | re.DOTALL)


def find_url_problem(text: str) -> str | None:
    """Returns why `text` cannot be a path, if it is a URL. The result omits the URL, which may hold a password."""
    if not _URL_PATTERN.match(text):
        return None
    scheme = text.partition(":")[0].strip()
    return (
        f"{scheme}:... is a URL, and only `archive`, `verify`, `export` and --initial-model take one, as scheme://...; "
        f"`pullpush archive URL DIRECTORY` downloads an archive, or write ./{scheme}:... for a local path of that name"
    )


def parse_path(path: str | PathLike[str]) -> Path:
    """Returns `path` as a Path that this function also accepts. Raises ConfigError if it is a URL."""
    if problem := find_url_problem(os.fspath(path)):
        raise ConfigError(problem)
    local_path = Path(path)
    return local_path.absolute() if _URL_PATTERN.match(str(local_path)) else local_path  # `Path` drops a leading `./`.
