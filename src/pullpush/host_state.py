"""Where a host keeps the files that belong beside its cluster file. journal/read-only-bundle.md."""

import os
from pathlib import Path

from pullpush.config import Config


def list_host_state_directories(config: Config) -> tuple[Path, Path]:
    """Returns the cluster file's directory, and the one in the user's state directory that stands in for it."""
    state_home = os.environ.get("XDG_STATE_HOME") or os.path.expanduser("~/.local/state")
    # The file itself is not resolved, since each update of a Kubernetes Secret moves it.
    return config.path.parent, Path("/", state_home, "pullpush", *config.path.parent.resolve().parts[1:])


def select_host_state_directory(config: Config) -> Path:
    """Returns the cluster file's directory unless that is read-only. The result may not exist yet."""
    bundle_directory, substitute = list_host_state_directories(config)
    return bundle_directory if os.access(bundle_directory, os.W_OK) else substitute
