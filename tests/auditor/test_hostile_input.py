"""Whatever a worker hands an auditor gives a verdict against that worker, and the auditor's own faults never do."""

import asyncio
import errno
import json
import os
import shutil
import signal
from functools import partial
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import ml_dtypes
import numpy as np
import pytest
import torch
from msgspec.structs import replace
from torch.utils.data import DataLoader

from harness.audited_runs import create_config
from harness.audited_script import AugmentedImages, create_model, train
from pullpush import Worker, load_worker_config
from pullpush.algorithm.sketch import Projection
from pullpush.auditor import replayer as replayer_module
from pullpush.auditor import state_inbox
from pullpush.auditor.fork_server import ForkServer
from pullpush.auditor.replay_process import start_replay
from pullpush.auditor.replayer import Audit, Replayer
from pullpush.auditor.self_test import ScriptProfile
from pullpush.auditor.setting_history import SettingHistory
from pullpush.auditor.state_inbox import StateInbox
from pullpush.errors import RefusedError, UnavailableError
from pullpush.protocol.audit import compute_environment_hash
from pullpush.protocol.audit_task import AuditTask
from pullpush.protocol.layout import Layout
from pullpush.worker.audit.replay_files import Recording, ReplaySetup
from pullpush.worker.script_settings import ScriptSettings
from pullpush.worker.state import CarriedState
from pullpush.worker.torch import replay_driver
from pullpush.worker.torch.data_order import DataOrder
from pullpush.worker.torch.local_round import LocalRound
from pullpush.worker.torch.nested_state import unflatten_state
from pullpush.worker.torch.recording_driver import RecordingDriver
from pullpush.worker.torch.replay_driver import ReplayDriver

HOST = "worker-2"


class RecordedRound:
    """Audits round 3 of a self-test's recording, with the real replayer and inbox."""

    def __init__(self, directory, script=None, local_steps=8):
        self.config = create_config(directory / "run", local_steps)
        self.script = script or partial(train, "sgd", {})
        self.directory = directory / "inputs"
        self.directory.mkdir()
        with ForkServer(self.script) as fork_server:
            self.recording = asyncio.run(self._record(fork_server))
        self.state = CarriedState.from_file(self.directory / "state-3.safetensors")
        self.slicing = SimpleNamespace(manifest=self.recording.manifest)

    async def _record(self, fork_server):
        setup = ReplaySetup(input_directory=str(self.directory))
        async with start_replay(fork_server, self.config, setup, 2, 3) as process:
            return await process.wait_for_result(Recording, 100)

    async def write_inputs(self, contribution, inputs):
        for path in self.directory.glob("[am]*"):
            shutil.copy(path, inputs.directory)
        return replace(self.recording.rounds[0], contribution=contribution)

    def forge_state(self, **arrays):
        """Returns the options of `audit` for a worker that has committed to the changed state."""
        state = CarriedState(self.state.arrays | {name.replace("__", "."): array for name, array in arrays.items()})
        return {"body": state.to_bytes(), "claim": {"state_hash": state.compute_hash()}}

    def audit(self, *, body=None, claim=(), header=(), script=None, cache=None, is_cleared=False, **changes):
        contribution = self.recording.rounds[0].contribution
        claim = {"environment_hash": compute_environment_hash(self.recording.environment), **dict(claim)}
        header = replace(contribution.header, replay=replace(contribution.header.replay, **claim), **dict(header))
        task = AuditTask(
            audit_id=7,
            worker=2,
            host=HOST,
            worker_count=5,
            needs_cleared_sketch=is_cleared,
            contributions=(replace(contribution, header=header, **changes),),
        )
        with ForkServer(script or self.script) as fork_server:
            body = self.state.to_bytes() if body is None else body
            return asyncio.run(self._run_audit(fork_server, cache or self, task, body))

    async def _run_audit(self, fork_server, cache, task, body):
        inbox = StateInbox(2 * self.recording.state_size, Mock(side_effect=UnavailableError("no leader")))
        profile = ScriptProfile.from_recording(self.recording, 0)
        record = Mock(round=0, membership=None)
        source = Mock(read_record=AsyncMock(return_value=record))
        history = SettingHistory(source, record, ScriptSettings.from_config(self.config))
        replayer = Replayer(
            self.config, fork_server, profile, cache, inbox, asyncio.Semaphore(), 1, self.directory.parent, 3, history
        )
        audit = asyncio.create_task(replayer.run_audit(Audit(task)))
        while not (await asyncio.wait([audit], timeout=0.02))[0]:
            inbox.record_leader_contact()
            if body != "withheld":
                await asyncio.gather(inbox.receive_state(create_call(body), HOST), return_exceptions=True)
        return audit.result()


def create_call(body):
    content = asyncio.StreamReader()
    content.feed_data(body)
    return Mock(arguments=["7", "3"], request=SimpleNamespace(content_length=len(body), content=content))


@pytest.fixture(scope="module")
def recorded(tmp_path_factory):
    return RecordedRound(tmp_path_factory.mktemp("recorded"))


def test_honest_round_matches(recorded):
    report = recorded.audit()
    assert report.outcome == "match"
    assert np.frombuffer(report.correction_sketches, np.float32).reshape(8, 32).any(axis=1).all()


@pytest.mark.parametrize(
    ("changes", "name"),
    [
        ({"slice_hashes": ("0", "0")}, "update, buffers"),
        ({"next_state_hash": "0"}, "next state"),
        ({"next_round": 6}, "next state"),
        ({"gain_factor": 2.0}, "next state"),
        ({"header": {"steps": 7}}, "steps"),
        ({"header": {"schedule_digest": "other"}}, "schedule"),
        ({"header": {"clipped_step_count": 5}}, "clipped steps"),
        ({"header": {"batch_norm": None}}, "BatchNorm report"),
        ({"claim": {"rate_sums": bytes(32)}}, "learning rates"),
        ({"claim": {"basis_digest": 1}}, "preconditioner"),
        ({"claim": {"batch_count": 2**32}}, "batch count"),
    ],
)
def test_each_claim_is_compared(recorded, changes, name):
    report = recorded.audit(**changes)
    assert (report.outcome, report.mismatched_round, report.detail) == ("mismatch", 3, f"round 3 differs in: {name}")


@pytest.mark.parametrize(
    ("changes", "cause"),
    [
        ({"body": b""}, "no longer has the state"),
        ({"body": "withheld"}, "sent no state"),
        ({"body": bytes(2**20)}, "the limit is"),
        ({"body": b"cos\nsystem\n(S'exit 1'\ntR."}, "not a safetensors file"),
        ({"claim": {"state_hash": "0" * 64}}, "does not have the hash"),
        ({"claim": {"environment_hash": "other"}}, "another environment"),
        ({"claim": {"is_reset": True, "state_hash": "ff"}}, "'schedule' does not fit"),
        ({"claim": {"is_reset": True, "state_hash": "02"}}, "the scheduler's unit is 'round'"),
    ],
)
def test_unusable_answer_is_a_missing_state(recorded, monkeypatch, changes, cause):
    monkeypatch.setattr(state_inbox, "STATE_TIMEOUT_SECONDS", 1)
    monkeypatch.setattr(replayer_module, "_PROMPT_SECONDS", 0.5)
    report = recorded.audit(**changes)
    assert report.outcome == "missing_state" and cause in report.detail


def repeat_first_tensor(array):
    """Returns a structure in which an unused entry of the optimizer's state refers to one array 100 times."""
    structure = json.loads(array.tobytes())
    references = ["list", *[["tensor", "0", "uint8", [-1], [0], "cpu"]] * 100]
    structure[1][1][2] = ["dict", ["list", ["tuple", "unused", references]]]
    return np.frombuffer(json.dumps(structure).encode(), np.uint8)


def fill_halves(array, value):
    return np.full(array.shape, value, ml_dtypes.bfloat16).view(np.uint16)


@pytest.mark.parametrize(
    ("name", "forge", "cause"),
    [
        ("consensus__residual", lambda array: fill_halves(array, 0.1), "quantization residual is"),
        ("consensus__deviation", lambda array: fill_halves(array, 1), "offset is"),
        ("consensus__deviation", lambda array: fill_halves(array, np.nan), "offset is nan"),
        ("consensus__residual", lambda array: array.astype(np.float32), "'consensus' does not fit"),
        ("consensus__squared_deviation", lambda array: np.array(1e-20), "offset is"),
        ("consensus__squared_deviation", lambda array: np.array(-1.0), "math domain"),
        ("consensus__correction", lambda array: array[:-1], "'consensus' does not fit"),
        ("optimizer__structure", lambda array: np.frombuffer(b"[" * 5000, np.uint8), "'optimizer' does not fit"),
        ("data__offset", lambda array: np.array(-5), "with the worker's state"),
        ("optimizer__structure", repeat_first_tensor, "'optimizer' does not fit"),
    ],
)
def test_forged_state_beyond_its_bounds_is_a_missing_state(recorded, name, forge, cause):
    report = recorded.audit(**recorded.forge_state(**{name: forge(recorded.state.arrays[name.replace("__", ".")])}))
    assert report.outcome == "missing_state" and cause in report.detail


@pytest.mark.parametrize(("claimed_count", "expected_count"), [(3, 3), (4, 4), (2, 5), (6, 5)])
def test_replay_sees_the_fleet_with_which_the_worker_started(recorded, claimed_count, expected_count):
    """The fleet has grown from 3 workers to 5, and the auditor's cluster file has 3."""

    def check_fleet_and_train(index):
        assert load_worker_config().worker_count == int(os.environ["WORLD_SIZE"]) == expected_count
        train("sgd", {}, index)

    assert recorded.audit(claim={"worker_count": claimed_count}, script=check_fleet_and_train).outcome == "match"


@pytest.mark.parametrize(("changes", "outcome"), [({}, "match"), ({"slice_hashes": ("0", "0")}, "missing_state")])
def test_settings_that_the_run_has_never_had_are_not_replayed_and_convict_nobody(recorded, changes, outcome):
    assert recorded.audit(claim={"setting_digests": {"workers": "unknown"}}, **changes).outcome == outcome


@pytest.mark.parametrize(("claimed_steps", "expected_steps"), [(0, 3), (8, 8), (1000, 8)])
def test_replay_of_a_shortened_round_has_the_workers_local_steps(recorded, claimed_steps, expected_steps):
    async def shorten_round(contribution, inputs):
        replayed = await recorded.write_inputs(contribution, inputs)
        return replace(replayed, parent=replace(replayed.parent, next_local_steps=3))

    def check_steps_and_train(index):
        def begin(local_round, current, begin=LocalRound.begin):
            assert current.local_steps == expected_steps
            begin(local_round, current)

        LocalRound.begin = begin
        train("sgd", {}, index)

    cache = SimpleNamespace(slicing=recorded.slicing, write_inputs=shorten_round)
    report = recorded.audit(claim={"local_steps": claimed_steps}, script=check_steps_and_train, cache=cache)
    assert report.outcome == "match", report.detail


def test_state_cannot_set_an_option_of_the_optimizer(recorded):
    """With `maximize`, every later round would ascend, and replay exactly."""
    structure = json.loads(recorded.state.arrays["optimizer.structure"].tobytes())
    structure[2].append("maximize")
    structure[1][1][3][1] = ["dict", ["list", ["tuple", "maximize", True]]]
    array = np.frombuffer(json.dumps(structure).encode(), np.uint8)
    report = recorded.audit(**recorded.forge_state(optimizer__structure=array))
    assert report.outcome == "missing_state" and "maximize" in report.detail


@pytest.mark.skipif(torch.__version__ < "2.6", reason="input_shape needs torch 2.6")
def test_worker_cannot_claim_the_fleets_digest_for_a_forged_preconditioner(recorded):
    """SECURITY-626"""
    arrays = recorded.state.arrays
    name = next(name for name in arrays if name.endswith(".factors"))
    report = recorded.audit(**recorded.forge_state(**{name: np.ones_like(arrays[name])}))
    assert report.outcome == "mismatch" and "preconditioner" in report.detail


@pytest.mark.xfail(strict=True, reason="SECURITY-626: only the replay of the forging round checks the cursor")
def test_round_from_a_forged_data_cursor_does_not_match(tmp_path):
    def train_with_forged_cursor(index):
        def set_round(order, current, set_round=DataOrder.set_round):
            if (order._round_number, current.number) == (2, 3):
                order._cursor.epoch += 1000
                order.suspend()
            set_round(order, current)

        DataOrder.set_round = set_round
        train("sgd", {}, index)

    recorded = RecordedRound(tmp_path, train_with_forged_cursor)
    assert recorded.audit(script=partial(train, "sgd", {})).outcome != "match"


def test_structure_of_a_state_is_limited_in_size():
    with pytest.raises(ValueError, match="the structure has 33554433 bytes"):
        unflatten_state({"structure": np.frombuffer(b"0".ljust(2**25 + 1), np.uint8)})


def test_digest_of_a_mismatch_does_not_depend_on_the_workers_next_contribution(recorded):
    next_contributions = {"next_state_hash": None, "next_round": None}, {"next_round": 4}, {"next_round": 6}
    (digest,) = {recorded.audit(slice_hashes=("0", "0"), **changes).digest for changes in next_contributions}
    assert digest != recorded.audit(slice_hashes=("0", "0"), gain_factor=2.0).digest


def test_replay_that_a_state_makes_endless_is_a_missing_state_after_one_timeout(recorded, monkeypatch, tmp_path):
    def hang_with_state(index):
        CarriedState.from_file = lambda path: ((tmp_path / str(os.getpid())).touch(), os.read(os.pipe()[0], 1))
        train("sgd", {}, index)

    monkeypatch.setattr(replayer_module, "_BASE_TIMEOUT_SECONDS", 5)
    report = recorded.audit(script=hang_with_state)
    assert report.outcome == "missing_state" and "did not answer in" in report.detail
    assert len(list(tmp_path.iterdir())) == 1


def test_failure_of_the_auditors_script_is_lost(recorded):
    report = recorded.audit(script=lambda index: open(f"/no/shard-{index}"))  # noqa: SIM115
    assert report.outcome == "lost" and "/no/shard-2" in report.detail


def test_replays_that_disagree_have_different_digests(recorded):
    reports = [recorded.audit(script=partial(train, "sgd", {"shift": shift})) for shift in (0.01, 0.02)]
    assert {report.outcome for report in reports} == {"mismatch"} and reports[0].digest != reports[1].digest


def test_unreadable_model_is_lost(recorded):
    async def fail(contribution, inputs):
        raise UnavailableError("no replica answers")

    async def damage_model(contribution, inputs):
        replayed = await recorded.write_inputs(contribution, inputs)
        path = inputs.directory / "model-2.0"
        path.write_bytes(bytes(path.stat().st_size))
        return replayed

    for write_inputs in (fail, damage_model):
        cache = SimpleNamespace(slicing=recorded.slicing, write_inputs=write_inputs)
        assert recorded.audit(cache=cache).outcome == "lost"


def train_with_extra_code(run_extra_code, index):
    model = create_model()
    optimizer = torch.optim.SGD(model.parameters(), 0.03, momentum=0.9)
    worker = Worker(model, optimizer)
    for images, labels in worker.iterate(DataLoader(AugmentedImages(index), 16, shuffle=True)):
        run_extra_code(model)
        optimizer.zero_grad()
        torch.nn.functional.cross_entropy(model(images), labels).backward()
        optimizer.step()


@torch.no_grad()
def validate(model):
    model.eval()
    for images, _ in DataLoader(torch.utils.data.TensorDataset(torch.ones(4, 3, 6, 6), torch.ones(4)), 2):
        model(images)
    model.train()


@pytest.mark.parametrize(
    ("run_extra_code", "outcome", "detail"),
    [(validate, "match", ""), (lambda model: torch.randn(3), "missing_state", "drew other random numbers")],
)
def test_code_that_replays_skip_never_convicts(tmp_path, run_extra_code, outcome, detail):
    recorded = RecordedRound(tmp_path, partial(train_with_extra_code, run_extra_code))
    report = recorded.audit(script=partial(train_with_extra_code, lambda model: None))
    assert report.outcome == outcome and detail in report.detail


def test_round_without_steps_ends_between_two_accumulations(tmp_path):
    def stall_in_round_3(index):
        RecordingDriver._has_enough_steps = lambda driver, step_count: True  # As after the deadline.
        model = create_model()
        optimizer = torch.optim.SGD(model.parameters(), 0.03)
        worker = Worker(model, optimizer)
        for batch_index, images in enumerate(worker.iterate([torch.randn(4, 3, 6, 6)], batches_per_step=3)):
            if worker.round.number != 3:
                model(images).square().mean().backward()
                if batch_index % 3 == 2:
                    optimizer.step()
                    optimizer.zero_grad()

    replayed = RecordedRound(tmp_path, stall_in_round_3).recording.rounds[0]
    assert replayed.contribution.header.steps == 0 and replayed.claim.batch_count % 3 == 0


def train_with_forged_momentum(index):
    """The forgery precedes the recorded state, so the round replays exactly."""
    export_state = LocalRound.export_state

    def forge_and_export(local_round, current, **options):
        if local_round.round and local_round.round.number == 2 and current.number == 3 and options:
            for state in local_round._optimizer.state.values():
                state["momentum_buffer"] = torch.randn_like(state["momentum_buffer"])
        return export_state(local_round, current, **options)

    LocalRound.export_state = forge_and_export
    train("sgd", {}, index)


@pytest.mark.parametrize(
    ("script", "cosine_range"),
    [
        (partial(train, "sgd", {}), (0.5, 1)),
        (partial(train, "adam", {}), (0.5, 1)),
        (train_with_forged_momentum, (-0.3, 0.3)),
    ],
)
def test_cleared_round_has_the_direction_of_an_honest_update_only(tmp_path, script, cosine_range):
    recorded = RecordedRound(tmp_path, script, local_steps=40)
    report = recorded.audit(is_cleared=True)
    projection = Projection(1, Layout(recorded.recording.manifest.tensors).block_tensors)
    uploaded = 2 * projection.measure(np.fromfile(recorded.directory / "aggregate-3.0", np.uint8), 32)[0]
    cleared = np.frombuffer(report.cleared_sketch, np.float32)
    cosine = cleared @ uploaded / np.linalg.norm(cleared) / np.linalg.norm(uploaded)
    print(f"cosine {cosine:.2f}, relative norm {np.linalg.norm(cleared) / np.linalg.norm(uploaded):.2f}")
    assert report.outcome == "match" and cosine_range[0] < cosine <= cosine_range[1]


def test_failure_of_the_cleared_round_is_still_a_match(recorded):
    def fail_when_cleared(index):
        ReplayDriver._clear_state = None
        train("sgd", {}, index)

    report = recorded.audit(script=fail_when_cleared, is_cleared=True)
    assert (report.outcome, report.cleared_sketch) == ("match", b"")


class RecordedPair(RecordedRound):
    """Audits rounds 3 and 4 of a recording in which no reset precedes round 4."""

    def __init__(self, directory):
        def train_without_reset(index):
            reset_state = LocalRound.reset_state
            LocalRound.reset_state = lambda local_round: "" if local_round.has_begun else reset_state(local_round)
            train("sgd", {}, index)

        super().__init__(directory, train_without_reset)

    async def write_inputs(self, contribution, inputs):
        await super().write_inputs(contribution, inputs)
        return replace(self.recording.rounds[contribution.header.round - 3], contribution=contribution)

    def audit_both(self, script, worker_counts=(3, 3), is_cleared=False):
        first, second = (replayed.contribution for replayed in self.recording.rounds)
        shared = {"environment_hash": compute_environment_hash(self.recording.environment), "is_reset": False}
        state_hashes = first.header.replay.state_hash, first.next_state_hash
        contributions = []
        for entry, state_hash, count in zip((first, second), state_hashes, worker_counts, strict=True):
            claim = replace(entry.header.replay, state_hash=state_hash, worker_count=count, **shared)
            contributions.append(replace(entry, header=replace(entry.header, replay=claim)))
        options = {"worker_count": 5, "needs_cleared_sketch": is_cleared}
        task = AuditTask(audit_id=7, worker=2, host=HOST, contributions=tuple(contributions), **options)
        with ForkServer(script) as fork_server:
            return asyncio.run(self._run_audit(fork_server, self, task, self.state.to_bytes()))


@pytest.fixture(scope="module")
def recorded_pair(tmp_path_factory):
    return RecordedPair(tmp_path_factory.mktemp("pair"))


def test_each_round_is_replayed_with_the_worker_count_that_it_claims(recorded_pair):
    """WRONG-1033. The worker has restarted between the rounds, with its stored state and after an addition."""

    def check_fleet_and_train(index):
        def begin(local_round, current, begin=LocalRound.begin):
            assert load_worker_config().worker_count == {3: 3, 4: 5}[current.number]
            begin(local_round, current)

        LocalRound.begin = begin
        train("sgd", {}, index)

    report = recorded_pair.audit_both(check_fleet_and_train, worker_counts=(3, 5), is_cleared=True)
    assert report.outcome == "match" and report.cleared_sketch, report.detail


def raise_os_error(error_number, *_):
    raise OSError(error_number, os.strerror(error_number))


@pytest.mark.parametrize(("worker_counts", "outcome"), [((3, 3), "match"), ((3, 5), "lost")])
def test_disk_without_room_for_an_intermediate_state_is_not_the_workers_fault(recorded_pair, worker_counts, outcome):
    """WRONG-1110"""

    def train_on_full_disk(index):
        CarriedState.save_file = partial(raise_os_error, errno.ENOSPC)
        train("sgd", {}, index)

    report = recorded_pair.audit_both(train_on_full_disk, worker_counts, is_cleared=True)
    assert (report.outcome, report.cleared_sketch) == (outcome, b"")
    assert outcome == "lost" or "No space left" in report.detail


@pytest.mark.parametrize(
    ("failing_function", "error_number", "outcome"),
    [
        ("write_message", errno.EACCES, "lost"),
        ("find_bound_violation", errno.ENOSPC, "lost"),
        ("find_bound_violation", errno.ENOENT, "missing_state"),
    ],
)
def test_error_that_spares_the_control_run_is_lost_unless_a_state_can_cause_it(
    recorded, failing_function, error_number, outcome
):
    """WRONG-1110. `find_bound_violation` stands for the script's own code."""

    def fail_with_state(index):
        def read_state(path, from_file=CarriedState.from_file):
            setattr(replay_driver, failing_function, lambda *_, **__: raise_os_error(error_number))
            return from_file(path)

        CarriedState.from_file = read_state
        train("sgd", {}, index)

    report = recorded.audit(script=fail_with_state)
    assert report.outcome == outcome and os.strerror(error_number) in report.detail


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="WRONG-1110: a forged position can name a missing file")
def test_file_that_only_the_auditor_lacks_does_not_count_against_an_honest_worker(recorded):
    def lack_file_of_the_round(index):
        def read_state(path, from_file=CarriedState.from_file):
            LocalRound.take_batch = lambda _: raise_os_error(errno.ENOENT)
            return from_file(path)

        CarriedState.from_file = read_state
        train("sgd", {}, index)

    assert recorded.audit(script=lack_file_of_the_round).outcome == "lost"


FAILURES = {
    "kill": lambda: os.kill(os.getpid(), signal.SIGKILL),
    "torch": lambda: torch.empty(2**60, dtype=torch.uint8),
    "numpy": lambda: np.empty(2**60, np.uint8),
    "fork": partial(raise_os_error, errno.ENOMEM),
}


def reshape_momentum(array):
    structure = json.loads(array.tobytes())
    tensor = structure[1][1][1][1][1][2][1][1][2]
    assert tensor[0] == "tensor"
    tensor[3:5] = [-1, 1, 1, 1, 1], [*range(5)]
    return np.frombuffer(json.dumps(structure).encode(), np.uint8)


@pytest.mark.parametrize(
    ("failure", "name", "forge"),
    [
        *((failure, None, None) for failure in FAILURES),
        ("kill", "optimizer.structure", reshape_momentum),
        ("numpy", "data.position", lambda array: array + 5000 * 8),
    ],
)
def test_lack_of_memory_counts_against_a_worker_only_if_its_state_is_irregular(recorded, failure, name, forge):
    """WRONG-1110. The control run does not fail."""

    def fail_with_state(index):
        def read_state(path, from_file=CarriedState.from_file):
            LocalRound.take_batch = lambda _: FAILURES[failure]()
            return from_file(path)

        CarriedState.from_file = read_state
        train("sgd", {}, index)

    options = recorded.forge_state(**{name: forge(recorded.state.arrays[name])}) if name else {}
    report = recorded.audit(script=fail_with_state, **options)
    assert report.outcome == ("missing_state" if name else "lost")
    assert ("with the worker's state" if name else "the auditor's machine has failed") in report.detail


def test_only_the_audited_host_can_answer(tmp_path):
    async def send_from_other_host():
        inbox = StateInbox(100, Mock())
        with inbox.expect_state(7, 3, HOST, tmp_path / "state") as delivery:
            with pytest.raises(RefusedError, match="expects no such state"):
                await inbox.receive_state(create_call(b""), "worker-1")
            return delivery.is_done

    assert not asyncio.run(send_from_other_host())
