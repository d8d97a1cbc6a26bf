"""Selects the directory for a host's state files, even if its bundle is read-only. journal/read-only-bundle.md."""

import os
from pathlib import Path

from pullpush.config import Config


def list_host_state_directories(config: Config) -> tuple[Path, Path]:
    """Returns the cluster file's directory, and its substitute under XDG_STATE_HOME."""
    state_home = os.environ.get("XDG_STATE_HOME") or os.path.expanduser("~/.local/state")
    # Only the directory is resolved: each update of a Kubernetes Secret changes the target of the file's link.
    return config.path.parent, Path("/", state_home, "pullpush", *config.path.parent.resolve().parts[1:])


def select_host_state_directory(config: Config) -> Path:
    """Returns the cluster file's directory unless that is read-only. The result may not exist yet."""
    bundle_directory, substitute = list_host_state_directories(config)
    return bundle_directory if os.access(bundle_directory, os.W_OK) else substitute
