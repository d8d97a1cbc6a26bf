"""The audits' rule counts missed rounds, which must not give a spare the index of a worker that starts slowly."""

import time

import pytest

from harness.audit_fleet import AuditFleet
from harness.mock_audits import start_mock_fleet
from pullpush.protocol import routes
from pullpush.protocol.membership import Membership
from pullpush.protocol.roster import Roster
from pullpush.server.coordinator.audits.dismissals import MAX_START_FACTOR, ReplacementQueue
from pullpush.server.coordinator.host_presence import HostPresence
from pullpush.transport.credentials import OPERATOR
from tests.server.builders import create_config

TAKEOVER_SECONDS = 60
ROUND_SECONDS = 3


def find_replacement_round(get_phase, round_count):
    """Returns the round after which a spare replaces worker 7, if one does. `get_phase` takes a round's number."""
    config = create_config(20)
    roster = Membership.from_config(config).roster
    fleet, queue = AuditFleet(20), ReplacementQueue()
    for number in range(1, round_count + 1):
        phase = get_phase(number)
        fleet.run_rounds(absent=[] if phase == "sealed" else [7])
        if queue.list_due(fleet.state, roster, config, ROUND_SECONDS, starting={7} if phase == "starting" else set()):
            return number
    return None


def test_worker_that_starts_for_five_minutes_keeps_its_index():
    assert find_replacement_round(lambda number: "starting" if number <= 100 else "sealed", 200) is None


@pytest.mark.parametrize(
    ("get_phase", "timeout_count"),
    [
        (lambda number: "absent", 1),
        (lambda number: "absent" if number % 2 else "sealed", 4),
        (lambda number: "starting", MAX_START_FACTOR + 1),
    ],
)
def test_worker_that_keeps_missing_rounds_is_replaced_whatever_its_launcher_reports(get_phase, timeout_count):
    assert find_replacement_round(get_phase, 20 + timeout_count * TAKEOVER_SECONDS // ROUND_SECONDS)


def test_worker_is_starting_only_by_a_recent_report_of_its_host():
    roster = Roster(listed_hosts=("a", "a", "b"))
    presence = HostPresence(0)
    presence.add_report(roster, ["a"], 0b111, now=0)
    assert presence.list_starting_indices(roster, now=5) == {0, 1}
    presence.add_report(roster, ["a"], 0b001, now=5)
    assert presence.list_starting_indices(roster, now=6) == {0}
    assert presence.list_starting_indices(roster, now=60) == set()


def test_leader_gives_no_spare_the_index_of_a_starting_worker(tmp_path):
    def report_start():
        return fleet.call(OPERATOR, routes.HOST_REPORT, bytes([1 << 3]))

    with start_mock_fleet(tmp_path, spare_count=1, takeover_seconds=5) as fleet:
        fleet.stop_worker(3)
        for _ in range(20):
            report_start()
            fleet.run_rounds()
        ends_at = time.monotonic() + 7
        while time.monotonic() < ends_at:
            assert report_start().hosts[3] == "worker-3"
            time.sleep(0.1)
