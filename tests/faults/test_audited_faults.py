"""Real workers and auditors under each kind of fault, with the history checker. benchmarks/audit_soak.py is longer."""

from harness.faults.audited_faults import FAULT_WEIGHTS, start_audited_fault_run


def test_only_the_attacker_fails_an_audit_and_the_history_keeps_the_promises(tmp_path):
    with start_audited_fault_run(tmp_path, "sgd", seed=9200, attackers=[2]) as fault_run:
        run = fault_run.run
        for fault in FAULT_WEIGHTS:
            fault_run.inject_fault(fault)
        event_count = len(run.events)
        run.wait_until(lambda: run.count_verdicts(2)["convicted"] and len(run.events) > event_count + 5, 200)
        assert fault_run.find_violations() == {}
