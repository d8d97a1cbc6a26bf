"""A replay has the worker's configuration, compiled graphs, import path and kernels, or the worker is refused."""

import asyncio
import os
import subprocess
import sys
import time
from functools import partial
from pathlib import Path
from unittest.mock import Mock

import pytest
import torch
from msgspec.structs import replace
from torch import nn

from harness.audited_runs import create_config, start_audited_run
from harness.audited_script import create_loader, create_model
from pullpush import Worker, load_worker_config
from pullpush.auditor.fork_server import ForkServer
from pullpush.auditor.replay_process import ReplayProcess
from pullpush.auditor.self_test import check_replay
from pullpush.auditor.service import run_auditor
from pullpush.launcher.deploy.host_workers import HostWorkers
from pullpush.launcher.deploy.worker_watch import WorkerWatch
from pullpush.worker import environment
from pullpush.worker.audit.link import describe_difference
from pullpush.worker.torch import gradient_scalers
from pullpush.worker.torch.determinism import describe_environment, enable_determinism


@pytest.mark.parametrize("worker_count", [2, 5])
def test_script_reads_the_worker_count_that_it_claims(tmp_path, monkeypatch, worker_count):
    """WRONG-1033. The host's cluster file has 3 workers, and the connection still needs its hosts."""
    config = create_config(tmp_path)
    monkeypatch.setenv("PULLPUSH_WORKER_COUNT", str(worker_count))
    assert load_worker_config(config.path).worker_count == environment.get_world_size(config) == worker_count
    assert environment.load_worker_config(config.path).document == config.document


def test_script_reads_the_same_shard_sizes_from_each_revision_of_the_cluster_file(tmp_path):
    config = create_config(tmp_path)
    expected = load_worker_config(config.path).shard_sizes
    groups = tuple(replace(group, shard_sizes=(2.0,) * group.count) for group in config.document.workers)
    replace(config.document, workers=groups).save(config.path)
    assert load_worker_config(config.path).shard_sizes == expected


def train_with_editable_settings(index):
    config = load_worker_config()
    model = create_model()
    optimizer = torch.optim.SGD(model.parameters(), 0.03)
    for images, labels in Worker(model, optimizer).iterate(create_loader("sgd", index)):
        optimizer.zero_grad()
        scale = config.shard_sizes[index] / (config.run.min_local_steps or 1)
        (scale * nn.functional.cross_entropy(model(images), labels)).backward()
        optimizer.step()


def test_each_worker_is_replayed_with_the_settings_that_it_has_read(tmp_path):
    """WRONG-1033. Worker 0 keeps the first revision, and worker 1 the second, which the auditor's file never has."""

    def edit_cluster_file(shard_sizes, min_local_steps):
        document = run.config.document
        workers = (replace(document.workers[0], shard_sizes=shard_sizes),)
        settings = replace(document.run, min_local_steps=min_local_steps)
        replace(document, run=settings, workers=workers).save(run.config.path)
        run.wait_until(lambda: run.records[-1].membership.shard_sizes == shard_sizes)

    def wait_for_audits():
        first_round = len(run.records) + 2
        run.wait_until(lambda: {0, 1} <= {event.worker for event in run.events if event.rounds[0] > first_round})
        assert run.count_verdicts().keys() == {"passed"}, run.describe_state()

    with start_audited_run(tmp_path, "sgd") as run:
        run.start_process("auditor-0", partial(run_auditor, run.config, "auditor-0", train_with_editable_settings))
        for index in range(2):
            run.start_process(f"worker-{index}", partial(train_with_editable_settings, index))
        run.wait_until(lambda: run.events)
        edit_cluster_file((1.5, 2.0), 2)
        run.processes["worker-1"].kill()
        run.start_process("worker-1", partial(train_with_editable_settings, 1))
        wait_for_audits()
        edit_cluster_file((2.0, 1.5), 3)
        wait_for_audits()


def test_launcher_replaces_the_worker_count_of_an_outdated_bundle(tmp_path):
    """WRONG-1033. The bundle has 3 workers. The run has had 4 since round 0, and later gets a fifth."""
    config = create_config(tmp_path)
    workers = HostWorkers(config, "127.0.0.1", ["true"], tmp_path)
    reporter = Mock(hosts=dict(workers.hosts), take_new_workers=dict)
    watch = Mock(_workers=workers, _processes=workers.processes, _reporter=reporter)
    watch._scripts.starting_names, watch._supervisor.get_crash_loops = set(), dict
    for worker_count in (4, 5):
        reporter.assignment = Mock(hosts=reporter.hosts, worker_count=worker_count)
        WorkerWatch._follow_assignment(watch)
        assert [process.environment["WORLD_SIZE"] for process in workers.processes.values()] == ["4"] * 3
    assert watch._supervisor.add_process.call_count == 3


def compile_with_own_rounding(graph, example_inputs):
    """A backend whose static graphs and dynamic graphs differ from each other and from eager mode, as Inductor's do."""
    factor = 1.02 if any(isinstance(value, torch.SymInt) for value in example_inputs) else 1.01
    directory = Path(os.environ[environment.REPLAY_DIRECTORY_VARIABLE])
    assert (directory / "compiling").exists() or not (directory / "ready").exists()
    return lambda *inputs: [factor * output for output in graph(*inputs)]


def train_compiled(batch_sizes, index):
    torch._dynamo.config.cache_size_limit = 2
    torch.manual_seed(0)
    model = nn.Linear(4, 2)
    batches = [torch.randn(size, 4) for size in batch_sizes]
    compute_loss = torch.compile(lambda batch: model(batch).square().mean(), backend=compile_with_own_rounding)
    optimizer = torch.optim.SGD(model.parameters(), 0.01)
    for batch in Worker(model, optimizer).iterate(batches):
        optimizer.zero_grad()
        compute_loss(batch).backward()
        optimizer.step()


@pytest.mark.parametrize("batch_sizes", [[8] * 99 + [3], [8] * 98 + [5, 3]], ids=["last batch", "over the limit"])
def test_compiled_graph_does_not_depend_on_earlier_batches(tmp_path, batch_sizes):
    """WRONG-1034. The recording starts with the last two batches, and the replays have only full ones."""
    check_replay(create_config(tmp_path), partial(train_compiled, batch_sizes))


def compare_dynamic_kernels(_):
    from torch._inductor.utils import get_code

    def count_parallel_loops(row_count):
        function = torch.compile(lambda rows: rows.square().sum(), dynamic=True)
        return "".join(get_code(function, torch.ones(row_count, 16))).count("omp parallel")

    torch.set_num_threads(2)
    torch._inductor.config.fx_graph_cache = torch._inductor.config.cpp.vec_isa_ok = False  # No compiler has to run.
    enable_determinism()
    torch.compile(torch.neg, backend="eager")(torch.ones(1))  # `get_code` clears the callbacks of a first compilation.
    assert count_parallel_loops(5) == count_parallel_loops(200) > 0


def test_dynamic_graph_divides_its_sums_among_threads_regardless_of_its_first_batch(tmp_path):
    """WRONG-1034"""
    variables = {environment.WORKER_INDEX_VARIABLE: "0", "TORCHINDUCTOR_CACHE_DIR": str(tmp_path)}
    with ForkServer(compare_dynamic_kernels) as server:
        process = asyncio.run(server.start_script(variables, tmp_path / "log", is_fresh=False))
        while process.poll() is None:
            time.sleep(0.05)
    assert process.poll() == 0, (tmp_path / "log").read_text()


def test_compilation_does_not_count_toward_the_timeout_of_a_replay(tmp_path):
    def poll_script():
        if process.poll.call_count == 5:
            (tmp_path / "result").write_text("7")

    process = Mock(poll=Mock(side_effect=poll_script))
    (tmp_path / "compiling").touch()
    assert asyncio.run(ReplayProcess(process, tmp_path).wait_for_result(int, 0)) == 7


@pytest.mark.parametrize("name", ["MKL_CBWR", "ONEDNN_MAX_CPU_ISA", "OPENBLAS_CORETYPE", "TORCHDYNAMO_DISABLE"])
def test_variable_that_selects_kernels_is_compared_at_joining(monkeypatch, name):
    """WRONG-1034"""
    model = nn.Linear(1, 1)
    monkeypatch.delenv(name, raising=False)
    expected = describe_environment(model)
    monkeypatch.setenv(name, "1")
    monkeypatch.setenv("TORCHINDUCTOR_CACHE_DIR", "/cache")
    monkeypatch.setenv("PYTHONHASHSEED", "43")  # HANG-1141: `seed_everything(seed + rank)` sets it, to no effect.
    assert describe_difference(describe_environment(model), expected) == [f"{name} is '1', but the auditor's is None"]


@pytest.mark.parametrize("arguments", [["show_path.py"], ["-m", "show_path"]])
@pytest.mark.parametrize(("options", "safe_path"), [(["-P"], ""), ([], ""), ([], "1")])
def test_forked_script_has_the_import_path_of_a_new_interpreter(tmp_path, arguments, options, safe_path):
    """HANG-1033"""
    (tmp_path / "show_path.py").write_text("import sys\nprint(sys.path)\n")
    auditor = (
        "import asyncio, sys, time\n"
        "from pullpush.auditor.fork_server import ForkServer\n"
        "with ForkServer(sys.argv[1:]) as server:\n"
        "    process = asyncio.run(server.start_script({}, 'log', is_fresh=False))\n"
        "    while process.poll() is None:\n"
        "        time.sleep(0.01)\n"
    )
    path = os.pathsep.join(filter(None, [str(tmp_path / "first"), str(tmp_path), os.environ.get("PYTHONPATH")]))
    variables = os.environ | {"PYTHONPATH": path, "PYTHONSAFEPATH": safe_path}
    run = partial(subprocess.check_output, cwd=tmp_path, env=variables)
    run([sys.executable, *options, "-c", auditor, sys.executable, *arguments])
    assert (tmp_path / "log").read_bytes() == run([sys.executable, *arguments])


def test_fork_server_preloads_the_library_that_the_script_imports(tmp_path):
    """The script's directory has its own copy of a library."""
    (tmp_path / "timm.py").write_text(f"open({str(tmp_path / 'imported')!r}, 'w').close()\n")
    with pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.delitem(sys.modules, "timm", raising=False)
        with ForkServer([]) as server:
            asyncio.run(server.preload_modules(["timm"], {}, [str(tmp_path)]))
    assert (tmp_path / "imported").exists()


@pytest.mark.parametrize("step", [1, -1])
def test_two_scalers_keep_their_states_whatever_the_order_of_the_heap(monkeypatch, step):
    def create_script():
        return {"trainer": Mock(scalers={name: torch.amp.GradScaler("cpu") for name in ("generator", "critic")})}

    def find_scalers(script, step):
        return lambda _: list(script["trainer"].scalers.values())[::step]

    worker, replay = create_script(), create_script()
    worker["trainer"].scalers["critic"].load_state_dict(torch.amp.GradScaler("cpu", init_scale=4).state_dict())
    monkeypatch.setattr(gradient_scalers, "find_instances", find_scalers(worker, 1))
    state = gradient_scalers.GradientScalers().get_state()
    monkeypatch.setattr(gradient_scalers, "find_instances", find_scalers(replay, step))
    gradient_scalers.GradientScalers().set_state(state)
    assert [scaler.get_scale() for scaler in replay["trainer"].scalers.values()] == [2**16, 4]
