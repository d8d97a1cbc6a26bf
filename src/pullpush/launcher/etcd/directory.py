"""The data directory of one etcd member."""

import shutil
from pathlib import Path

from pullpush import files


class EtcdDirectory:
    """One member's data directory.

    It is provisional from a join or a reset until its member votes in a cluster of full quorum size. A provisional
    directory is never resumed: its cluster may be so small that it gets a quorum while another cluster has one.
    """

    def __init__(self, path: Path) -> None:
        self.path = path
        self.old_path = path.with_name(f"{path.name}.old")
        self.reset_path = path.with_name(f"{path.name}.reset")
        self._provisional_path = path / "provisional"  # Inside the directory, so that a backup includes it.

    @property
    def has_data(self) -> bool:
        """Whether etcd has written a Raft log."""
        return any(self.path.glob("member/wal/*.wal"))

    @property
    def is_provisional(self) -> bool:
        """Whether `mark_provisional` was called, and `clear_provisional` was not."""
        return self._provisional_path.exists()

    def mark_provisional(self) -> None:
        """Creates the directory if it is missing, and marks it durably."""
        files.create_directory(self.path, 0o700)
        files.write_durably(self._provisional_path, [])

    def clear_provisional(self) -> None:
        """Makes the directory resumable."""
        self._provisional_path.unlink()
        files.sync_directory(self.path)

    def move_aside(self) -> bool:
        """Renames the directory to `old_path`, which it replaces. Returns False if etcd has stored nothing in it."""
        if not (self.path / "member").exists():
            return False
        shutil.rmtree(self.old_path, ignore_errors=True)
        self.path.rename(self.old_path)
        files.sync_directory(self.path.parent)
        return True
