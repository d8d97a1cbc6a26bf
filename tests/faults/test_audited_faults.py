"""Real workers and auditors under each kind of fault, with the history checker. benchmarks/audit_soak.py is longer."""

from msgspec.structs import replace

from harness.audited_runs import AUDITED_SETTINGS
from harness.faults.audited_faults import AUDIT_FAULTS, FAULT_WEIGHTS, start_audited_fault_run


def test_only_the_attacker_fails_an_audit_and_the_history_keeps_the_promises(tmp_path):
    with start_audited_fault_run(tmp_path, "sgd", seed=9200, attackers=[2]) as fault_run:
        run = fault_run.run
        for fault in FAULT_WEIGHTS:
            fault_run.inject_fault(fault)
        event_count = len(run.events)
        run.wait_until(lambda: run.count_verdicts(2)["convicted"] and len(run.events) > event_count + 5, 200)
        assert fault_run.find_violations() == {}


def test_faults_of_links_auditors_and_leaders_blame_nobody_and_leave_nobody_unaudited(tmp_path):
    """With unequal shards and 3-bit sums. The last cut stays, so one worker never reaches an auditor."""
    algorithm = replace(AUDITED_SETTINGS, download_bits=3)
    options = {"worker_count": 4, "shard_sizes": [1, 30, 3, 10], "algorithm": algorithm, "use_etcd": False}
    with start_audited_fault_run(tmp_path, "sgd", seed=9201, attackers=[2], **options) as fault_run:
        run = fault_run.run
        for fault in AUDIT_FAULTS:
            fault_run.inject_fault(fault)
        first_round = run.client.get_head().round + 1

        def list_verified_workers():
            return {event.worker for event in run.events if event.verdict == "passed" and event.rounds[0] > first_round}

        run.wait_until(lambda: run.count_verdicts(2)["convicted"] and list_verified_workers() == {0, 1, 3}, 200)
        audits = run.client.get_status().audits
        assert (audits.accused_workers, audits.suspended_workers, audits.refuted_auditors) == ([], [], [])
        assert fault_run.find_violations() == {}
