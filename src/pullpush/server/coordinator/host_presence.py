"""Which indices are vacant and which hosts are waiting: a pure state machine that takes the time as an argument."""

from collections.abc import Iterable, Set

from pullpush.protocol.roster import Roster

CHECK_SECONDS = 0.5
WAITING_REPORT_SECONDS = 1.0
MAX_REPORT_SECONDS = 5.0
_WAITING_TIMEOUT_SECONDS = 5 * WAITING_REPORT_SECONDS


def is_host_waiting(roster: Roster, host: str) -> bool:
    """Returns whether `host` may still get an index: as a free spare, after a pardon, or back from a spare."""
    is_free_spare = any(spare.host == host and spare.used_count < spare.count for spare in roster.spares)
    lost_indices = (handover.worker for handover in roster.handovers if handover.former_host == host)
    has_lost_index = any(roster.listed_hosts[index] == host != roster.hosts[index] for index in lost_indices)
    return host not in roster.revoked_hosts and (is_free_spare or has_lost_index or host in roster.convicted_hosts)


class HostPresence:
    """A worker is present while it is subscribed, or while its launcher reports that its script is starting."""

    def __init__(self, now: float) -> None:
        self._checked_at = now
        self._reported_at: dict[str, float] = {}
        self._starting_at: dict[tuple[int, str], float] = {}
        """By index and host: the time of the newest report, if that says that the worker is starting."""
        self._absent_seconds: dict[tuple[int, str], float] = {}
        """By (index, host), so that a handover to another host restarts the count."""

    def add_report(self, roster: Roster, hosts: Iterable[str], starting_mask: int, now: float) -> None:
        """Records that the launcher of `hosts` is alive. Bit i of `starting_mask` is set while worker i is starting."""
        for host in hosts:
            self._reported_at[host] = now
            for index in roster.host_indices.get(host, ()):
                self._starting_at.pop((index, host), None)
                if starting_mask >> index & 1:
                    self._starting_at[index, host] = now
                    self._absent_seconds.pop((index, host), None)

    def list_reporting_hosts(self, now: float) -> set[str]:
        """Returns the hosts that could start a worker now."""
        return {host for host, reported_at in self._reported_at.items() if now < reported_at + _WAITING_TIMEOUT_SECONDS}

    def list_starting_indices(self, roster: Roster, now: float) -> set[int]:
        """Returns the workers that are starting, by a recent report of their current host."""
        return {
            index
            for (index, host), reported_at in self._starting_at.items()
            if roster.hosts[index] == host and now < reported_at + 2 * MAX_REPORT_SECONDS
        }

    def count_absences(self, roster: Roster, absent_indices: Set[int], now: float) -> set[int]:
        """Returns the members of `absent_indices` that have been absent for `takeover_seconds`.

        Time in which this process was frozen does not count, since no worker could reach it.
        """
        seconds = min(now - self._checked_at, 2 * CHECK_SECONDS)
        self._checked_at = now
        keys = ((index, roster.hosts[index]) for index in absent_indices)
        self._absent_seconds = {key: self._absent_seconds.get(key, -seconds) + seconds for key in keys}
        return {index for (index, _), total in self._absent_seconds.items() if total >= roster.takeover_seconds}
