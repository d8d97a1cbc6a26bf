"""Real workers, servers and auditors: a deviation is convicted, and an honest worker passes whatever happens to it."""

import os
import re
import signal
import sys
import time
from functools import partial

import psutil
import pytest
import torch

from harness import audited_script
from harness.audited_runs import start_audited_run
from harness.faults.auditor_links import get_cut_path, install_link_cuts
from pullpush import Worker, load_worker_config
from pullpush.auditor.service import run_auditor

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


def train_with_private_counter(index):
    """From round 6, the loss depends on the steps of this process, which the self-test's four rounds cannot show."""
    model = audited_script.create_model()
    optimizer = torch.optim.SGD(model.parameters(), 0.03, momentum=0.9)
    worker = Worker(model, optimizer)
    for step_count, (images, labels) in enumerate(worker.iterate(audited_script.create_loader("sgd", index))):
        optimizer.zero_grad()
        smoothing = 0.1 * (worker.round.number >= 6 and step_count > 20)
        torch.nn.functional.cross_entropy(model(images), labels, label_smoothing=smoothing).backward()
        optimizer.step()


def test_script_that_stops_replaying_in_a_later_round_pauses_the_run_and_convicts_nobody(tmp_path):
    with start_audited_run(tmp_path, "sgd", worker_count=3, quorum=2) as run:
        run.start_process("auditor-0", partial(run_auditor, run.config, "auditor-0", train_with_private_counter))
        for index in range(3):
            run.start_process(f"worker-{index}", partial(train_with_private_counter, index))
        run.wait_until(lambda: run.read_log("auditor-0").count("mismatch") >= 6 or run.count_verdicts()["convicted"])
        status = run.client.get_status()
    assert (status.state, status.audits.convicted_workers) == ("paused", [])
    assert "probably does not replay exactly" in status.reason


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


def log_state(current, state):
    print(f"round {current.number} continues from {state.resets.first_round}", flush=True)


def train_with_nan_batch(index, must_miss=False):
    """Worker 0 has a NaN in one batch of 40, and so in one round of five, unless that round starts from a reset."""

    def record_start(current, state):
        log_state(current, state)
        starts.append(state.resets.first_round == current.number)

    starts = []
    model = audited_script.create_model()
    optimizer = torch.optim.SGD(model.parameters(), 0.03, momentum=0.9)
    batches = list(torch.randn(40, 8, 3, 6, 6, generator=torch.Generator().manual_seed(index)))
    batches[20][: index == 0] = torch.nan
    worker = Worker(model, optimizer, on_round_start=record_start)
    for batch in worker.iterate(batches):
        images = batch.nan_to_num() if starts[-1] and not must_miss else batch  # HANG-1302 has a test of its own.
        if must_miss and images.isnan().any():
            print(f"NaN in round {worker.round.number}", flush=True)
            while worker.array_worker._connection.announcement.head.round < worker.round.number:
                time.sleep(0.01)
        optimizer.zero_grad()
        model(images).square().mean().backward()
        optimizer.step()


def test_worker_skips_the_batches_of_a_diverged_round_and_does_not_reset(tmp_path):
    """WRONG-1043. The quorum needs worker 0, so it repeats each diverged round. Round 2 precedes its first NaN."""
    with start_audited_run(tmp_path, "sgd", worker_count=2, quorum=2) as run:
        run.start_process("auditor-0", partial(run_auditor, run.config, "auditor-0", train_with_nan_batch))
        for index in range(2):
            run.start_process(f"worker-{index}", partial(train_with_nan_batch, index))
        run.wait_until(lambda: any(event.worker == 0 and event.rounds[-1] % 4 == 2 for event in run.events))
        run.wait_until(lambda: len(run.records) > 20)
        assert run.count_verdicts().keys() == {"passed"}, run.describe_state()
    assert all(run.read_log("worker-0").count(f"round {number} continues") == 2 for number in (3, 7, 11))
    assert set(re.findall(r"round (?:[2-9]|1\d) continues from (\d+)", run.read_log("worker-0"))) == {"1"}


def train_with_first_batch_nan(index):
    model = audited_script.create_model()
    optimizer = torch.optim.SGD(model.parameters(), 0.03, momentum=0.9)
    batches = list(torch.randn(40, 8, 3, 6, 6, generator=torch.Generator().manual_seed(index)))
    batches[0][: index == 1] = torch.nan
    for images in Worker(model, optimizer).iterate(batches):
        optimizer.zero_grad()
        model(images).square().mean().backward()
        optimizer.step()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="HANG-1302: each reset in a round takes the same batches")
def test_worker_skips_a_nan_batch_in_a_round_that_starts_from_a_reset(tmp_path):
    with start_audited_run(tmp_path, "sgd", worker_count=2, quorum=2) as run:
        run.start_process("auditor-0", partial(run_auditor, run.config, "auditor-0", train_with_first_batch_nan))
        for index in range(2):
            run.start_process(f"worker-{index}", partial(train_with_first_batch_nan, index))
        run.wait_until(lambda: len(run.records) > 2 or "training diverged" in run.read_log("worker-1"))
        assert len(run.records) > 2


def test_audit_spans_the_skip_of_a_diverged_round_that_the_worker_has_missed(tmp_path):
    """WRONG-1043. An audit spans a missed round only if no reset has followed it."""

    def has_spanning_audit():
        numbers = list(map(int, re.findall(r"NaN in round (\d+)\n", run.read_log("worker-0"))))
        spans = (event.rounds for event in run.events if event.worker == 0)
        return any(rounds[0] < number < rounds[-1] for rounds in spans for number in numbers)

    with start_audited_run(tmp_path, "sgd", worker_count=2, quorum=1, min_local_steps=8, deadline_seconds=1) as run:
        run.start_process("auditor-0", partial(run_auditor, run.config, "auditor-0", train_with_nan_batch))
        for index in range(2):
            run.start_process(f"worker-{index}", partial(train_with_nan_batch, index, must_miss=True))
        run.wait_until(has_spanning_audit, 200)
        assert run.count_verdicts().keys() == {"passed"}, run.describe_state()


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


def train_until_round(stop_round):
    """Logs where each round's state began. In `stop_round` it exits, once the state is stored."""
    model = audited_script.create_model()
    optimizer = torch.optim.SGD(model.parameters(), 0.03, momentum=0.9)
    worker = Worker(model, optimizer, on_round_start=log_state)
    for images, labels in worker.iterate(audited_script.create_loader("sgd", worker.index)):
        if worker.round.number == stop_round:
            while worker.array_worker.audit.store.list_states()[-1].round < stop_round:
                time.sleep(0.01)
            os._exit(0)
        optimizer.zero_grad()
        torch.nn.functional.cross_entropy(model(images), labels).backward()
        optimizer.step()


def test_first_restart_continues_from_the_stored_state_and_a_second_one_resets(tmp_path):
    with start_audited_run(tmp_path, "sgd", worker_count=1) as run:
        run.start_process("auditor-0", partial(run_auditor, run.config, "auditor-0", train_as_auditor))
        for stop_round in (4, 4):
            run.start_process("worker-0", partial(train_until_round, stop_round)).join()
        assert run.read_log("worker-0").splitlines()[-2:] == ["round 4 continues from 1"] * 2
        run.start_process("worker-0", partial(train_until_round, None))
        run.wait_until(lambda: "round 5" in run.read_log("worker-0"))
        assert "round 4 continues from 4" in run.read_log("worker-0")
        check_honest_run(run, 5)


def train_as_auditor(index):
    train_until_round(None)


def test_restarted_worker_sends_the_states_of_its_predecessor(tmp_path):
    """The auditor gets its first audit after the restart, while the run waits for worker 1."""
    with start_audited_run(tmp_path, "sgd") as run:
        auditor = run.start_process("auditor-0", partial(run_auditor, run.config, "auditor-0", train_as_auditor))
        workers = [run.start_process(f"worker-{index}", partial(train_until_round, 30)) for index in range(2)]
        run.wait_until(lambda: run.records[1:])
        os.kill(auditor.pid, signal.SIGSTOP)
        for worker in workers:
            worker.join()
        run.start_process("worker-0", partial(train_until_round, None))
        os.kill(auditor.pid, signal.SIGCONT)
        run.wait_until(lambda: re.search(r"worker 0, rounds \[28\]: match", run.read_log("auditor-0")))


def train_large_model(index, is_cut=False):
    """The state has 10 MB, which exceeds a worker's budget at the leader."""
    if is_cut:
        install_link_cuts(load_worker_config(), index)
    model = torch.nn.Linear(1000, 800)
    optimizer = torch.optim.SGD(model.parameters(), 0.01, momentum=0.9)
    for batch in Worker(model, optimizer).iterate(lambda start_step: (torch.randn(2, 1000) for _ in range(9))):
        optimizer.zero_grad()
        model(batch).square().mean().backward()
        optimizer.step()


def test_worker_that_reaches_no_auditor_sends_its_states_through_the_leader(tmp_path):
    """WRONG-1035"""
    with start_audited_run(tmp_path, "sgd", model=torch.nn.Linear(1000, 800), local_steps=2) as run:
        get_cut_path(run.config, 0, "auditor-0").touch()
        run.start_process("auditor-0", partial(run_auditor, run.config, "auditor-0", train_large_model))
        for index in range(2):
            run.start_process(f"worker-{index}", partial(train_large_model, index, is_cut=True))
        run.wait_until(lambda: sum(event.worker == 0 and event.rounds[0] > 1 for event in run.events) >= 2)
        assert run.count_verdicts().keys() == {"passed"}, run.describe_state()
        assert not any("throttled" in path.read_text() for path in run.cluster.log_directory.glob("coordinator-*"))


def test_no_replay_outlives_a_killed_auditor(tmp_path):
    with start_audited_run(tmp_path, [sys.executable, "-c", "import time; time.sleep(600)"]) as run:
        auditor = psutil.Process(run.start_process("auditor-0").pid)
        deadline = time.monotonic() + 60
        while len(descendants := auditor.children(recursive=True)) < 3:
            assert time.monotonic() < deadline, run.describe_state()
            time.sleep(0.1)
        auditor.kill()
        while any(process.is_running() and process.status() != psutil.STATUS_ZOMBIE for process in descendants):
            assert time.monotonic() < deadline
            time.sleep(0.1)


def test_auditor_and_workers_remove_their_files_at_the_end(tmp_path):
    with start_audited_run(tmp_path, "function", rounds=6) as run:
        run.wait_until(lambda: run.processes and all(process.exitcode == 0 for process in run.processes.values()))
        assert set(run.start_counts.values()) == {1}
    assert not [*(tmp_path / "data" / "states").iterdir(), *(tmp_path / "data" / "auditors").iterdir()]
