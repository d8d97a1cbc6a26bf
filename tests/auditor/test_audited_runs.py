"""Real workers, servers and auditors: a deviation is convicted, and an honest worker passes whatever happens to it."""

import sys

import pytest
import torch

from harness import audited_script
from harness.audited_runs import start_audited_run
from pullpush import Worker

FAULTS = {"step_seconds": 0.004, "pause_rate": 0.02, "pause_seconds": 0.5, "divergence_rate": 0.005}
DEADLINE = {"worker_count": 3, "quorum": 2, "min_local_steps": 2, "deadline_seconds": 0.15}


def train_from_checkpoint():
    model = audited_script.create_model()
    optimizer = torch.optim.SGD(model.parameters(), 0.03, momentum=0.9)
    optimizer.state[model[0].weight]["momentum_buffer"] = torch.ones_like(model[0].weight)
    next(Worker(model, optimizer).iterate([None]))


def check_honest_run(run, audit_count):
    run.wait_until(lambda: len(run.events) >= audit_count)
    assert run.count_verdicts().keys() == {"passed"}, run.describe_state()
    assert '"warning"' not in run.read_log("auditor-0")


def test_shifted_update_is_convicted(tmp_path):
    with start_audited_run(tmp_path, "sgd", {1: {"shift": 1e-3}}, worker_count=3, quorum=2) as run:
        run.wait_until(lambda: run.count_verdicts()["convicted"] and run.count_verdicts()["passed"] >= 5)
    (conviction,) = (event for event in run.events if event.verdict == "convicted")
    assert conviction.worker == 1 and "differs in: update" in conviction.detail
    assert {event.verdict for event in run.events if event.worker != 1} == {"passed"}


def test_command_is_replayed_with_its_loader_workers(tmp_path):
    with start_audited_run(tmp_path, [sys.executable, audited_script.__file__, "loader-workers"]) as run:
        check_honest_run(run, 10)


@pytest.mark.parametrize("scenario", ["sgd", "adam", "added-group", "function"])
def test_honest_workers_pass_under_faults(tmp_path, scenario):
    """The scenario "adam" has NaN batches, a gradient scaler, accumulation and a scheduler whose unit is inferred."""
    with start_audited_run(tmp_path, scenario, {"all": FAULTS}, **DEADLINE) as run:
        for index in range(3):
            check_honest_run(run, len(run.events) + 10)
            run.processes[f"worker-{index}"].kill()
        check_honest_run(run, len(run.events) + 20)
    members = [member for record in run.records for member in record.sealed]
    assert len(members) < 3 * (len(run.records) - 1), "no worker missed a round"


def test_warm_start_passes_after_its_calibration_round(tmp_path):
    torch.manual_seed(0)
    model = audited_script.create_model()
    for _ in range(30):
        model(1.4 * torch.randn(64, 3, 6, 6))
    with start_audited_run(tmp_path, "sgd", {"all": {"step_seconds": 0.05}}, model=model) as run:
        check_honest_run(run, 6)
    assert any(record.commit.rebased_layers for record in run.records)


def test_worker_that_differs_from_the_auditor_is_refused(tmp_path):
    with start_audited_run(tmp_path, "sgd") as run:
        run.start_process("auditor-0")
        run.start_process("worker-0", OMP_NUM_THREADS="2").join()
        assert "thread count is '2', but the auditor's is '1'" in run.read_log("worker-0")
        run.start_process("worker-1", train_from_checkpoint).join()
        assert "initial state of the optimizer is" in run.read_log("worker-1")
        assert run.client.get_head().round == 0
