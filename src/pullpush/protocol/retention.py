"""The rounds that the replicas have deleted, since an archive has verified them. See journal/retention.md."""

from msgspec import Struct

from pullpush.protocol.records import AttemptId


class Retention(Struct, frozen=True):
    """A deleted round keeps its record, and loses its aggregate and its snapshot. Round 0 is never deleted."""

    verified: AttemptId = AttemptId(0, "")
    """The snapshot round, later than all deleted rounds, up to which `archive` has verified its copy."""
    archive: str = ""
    """The archive's absolute path, or its URL without secrets."""
    deleted_rounds: tuple[tuple[int, int], ...] = ()
    """The first and the last round of each range."""
    move_count: int = 0
    """How often `archive` has changed. Of two archives with the same `verified` round, the higher count is in force."""

    def __contains__(self, round_number: int) -> bool:
        return any(first <= round_number <= last for first, last in self.deleted_rounds)

    def list_rounds(self) -> set[int]:
        """Returns the deleted rounds."""
        return {number for first, last in self.deleted_rounds for number in range(first, last + 1)}

    def describe_round(self, round_number: int) -> str:
        """Returns a message that names the archive of a deleted round."""
        return f"round {round_number} was deleted from the replicas, and is in the archive {self.archive}"


NO_RETENTION = Retention()
