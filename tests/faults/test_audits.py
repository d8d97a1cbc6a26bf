"""An audited run with attackers, whose servers are killed around their commits. Workers and auditors are mocks."""

import contextlib
import random
import time

import pytest
from msgspec.structs import replace

from harness.faults.audit_checks import find_audit_violations
from harness.mock_audits import start_mock_fleet, wait_until
from pullpush.algorithm.audit.picks import RETAINED_STATE_COUNT
from pullpush.concurrency import TRANSIENT_ERRORS
from pullpush.protocol.audit import AuditEvent

ATTACKERS = {"worker-0": "mismatch", "worker-5": "missing_state"}
"""By host: the outcome of each of its audits."""


class FaultyRun:
    """Honest workers delete every state that the protocol lets them delete, and auditors report what they find."""

    def __init__(self, fleet, seed):
        self.fleet = fleet
        self.generator = random.Random(seed)
        self.states = {index: [] for index in fleet.workers}
        self.hosts = dict(enumerate(fleet.cluster.config.worker_hosts))
        self.tasks = []

    def run_round(self, fault=None):
        fleet = self.fleet
        head_round = fleet.get_status().head.round
        self.follow_assignment()
        fleet.wait_for_announcement(lambda announcement: announcement.head.round == head_round)
        for index in fleet.workers:
            self.states[index].append(head_round + 1)
        self.delete_states()
        fleet.send_contributions()
        if fault:
            time.sleep(self.generator.uniform(0, 0.05))
            names = [name for name in fleet.cluster.processes if fault == "all" or name.startswith("coordinator")]
            fleet.restart_servers(names)
            if fault == "all" and fleet.get_status().head.round == head_round:
                with contextlib.suppress(*TRANSIENT_ERRORS):
                    fleet.send_contributions()
        fleet.wait_for_announcement(lambda announcement: announcement.head.round > head_round)

    def follow_assignment(self):
        hosts = self.fleet.report_hosts().hosts
        for index in self.states:
            if index not in hosts:
                self.fleet.stop_worker(index)
            elif hosts[index] != self.hosts[index]:
                self.hosts[index], self.states[index] = hosts[index], []
                self.fleet.start_worker(index, hosts[index])

    def delete_states(self):
        for index, worker in self.fleet.workers.items():
            kept = {*self.states[index][-RETAINED_STATE_COUNT:], *worker.announcement.audit.retained_rounds}
            self.states[index] = [number for number in self.states[index] if number in kept]

    def run_auditors(self):
        """Each audit takes a random number of rounds."""
        accused_workers = self.fleet.get_status().audits.accused_workers
        for auditor in self.fleet.auditors:
            if task := auditor.poll(has_idle_slot=len(auditor.running_ids) < 3):
                has_state = task.contributions[0].header.round in self.states[task.worker]
                assert has_state, f"worker {task.worker} was not told to keep the state of {task}"
                self.tasks.append((auditor, task))
        for auditor, task in [entry for entry in self.tasks if self.generator.random() < 0.5]:
            self.tasks.remove((auditor, task))
            outcome = ATTACKERS.get(task.host, "match")
            is_reset = task.contributions[0].header.replay.is_reset
            auditor.report(task, "match" if outcome == "missing_state" and is_reset else outcome)
        self.delete_states()
        self.settle_roster(accused_workers)

    def settle_roster(self, accused_workers):
        """Waits for the takeovers that the reports have caused, so that none interrupts the next uploads."""

        def is_settled():
            hosts = self.fleet.report_hosts().hosts
            status = self.fleet.get_status()
            # Until a conviction is committed, the status shows only that the accusation has ended.
            decided_workers = set(accused_workers).difference(status.audits.accused_workers)
            if any(hosts.get(index) in (None, self.hosts[index]) for index in decided_workers):
                return False
            counts = status.audits.verdict_counts
            is_replaced = counts.get("retired", 0) <= counts.get("replaced", 0)
            return is_replaced and not status.revoked and "conviction" not in status.reason

        wait_until(is_settled)


def run_with_faults(directory, seed, fault_count):
    with start_mock_fleet(directory, worker_count=10, auditor_count=2, spare_count=2, quorum=7, rounds=1000) as fleet:
        run = FaultyRun(fleet, seed)
        faults = {number: run.generator.choice(["leader", "all"]) for number in range(5, 5 + 4 * fault_count, 4)}
        for number in range(1, 1000):
            run.run_round(faults.get(number))
            if number > max(faults) and ATTACKERS.keys().isdisjoint(run.hosts.values()):
                return fleet.client.get_records()
            run.run_auditors()
    raise AssertionError(f"the attackers still have their indices: {run.hosts}")


@pytest.fixture(scope="module")
def records(tmp_path_factory):
    return run_with_faults(tmp_path_factory.mktemp("audits"), seed=0, fault_count=4)


def test_only_the_attackers_fail_audits_and_the_checks_find_each_planted_violation(records):
    assert find_audit_violations(records) == {}
    failures = {(event.host, event.verdict) for record in records for event in record.audit_events}
    assert {host for host, verdict in failures if verdict != "passed"} == ATTACKERS.keys()
    assert {("worker-0", "convicted"), ("worker-5", "replaced")} <= failures

    last = records[-1]
    roster = last.membership.roster

    def find_violated_checks(roster=roster, **changes):
        changed = replace(last, membership=replace(last.membership, roster=roster), **changes)
        return set(find_audit_violations([*records, replace(changed, audit_events=changes.get("audit_events", ()))]))

    weightless = tuple(replace(member, trust=0) for member in last.sealed[6:])
    worker = last.contributors[0]  # The last alert can have quarantined any given worker.
    retirement = AuditEvent(worker=worker, host=roster.hosts[worker], verdict="retired")
    early_verdict = AuditEvent(worker=1, host="worker-1", verdict="passed", rounds=(last.round - 1,))
    assert find_violated_checks() == set()
    assert find_violated_checks(sealed=last.sealed[:6] + weightless) == {"check_weightless"}
    assert find_violated_checks(audit_events=(retirement,)) == {"check_weightless"}
    assert find_violated_checks(replace(roster, handovers=())) == {"check_convicted_hosts"}
    assert find_violated_checks(replace(roster, dismissals=())) == {"check_convictions_remain"}
    assert find_violated_checks(audit_events=(early_verdict,)) == {"check_late_picks"}
