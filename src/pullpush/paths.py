"""Parses local paths from users and rejects URLs. For locations that may be URLs, see `parse_location`.

See journal/urls.md.
"""

import os
import re
from os import PathLike
from pathlib import Path

from pullpush.errors import ConfigError

# A URL needs no slash to match: `Path` turns `s3://bucket` into `s3:/bucket`, and rclone and scp take `remote:bucket`.
# A digit after the colon does not match, so that a file name may contain a time of day.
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
    """Returns `path` as a Path that cannot be mistaken for a URL. Raises ConfigError if `path` is a URL."""
    if problem := find_url_problem(os.fspath(path)):
        raise ConfigError(problem)
    local_path = Path(path)
    return local_path.absolute() if _URL_PATTERN.match(str(local_path)) else local_path  # `Path` drops a leading `./`.
