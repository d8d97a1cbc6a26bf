"""Runs one recipe in one scenario on a local cluster, and lists how it differs from plain PyTorch."""

import contextlib
import importlib
import itertools
import json
import math
import multiprocessing
import os
import runpy
import shutil
import signal
import threading
import time
from functools import partial
from pathlib import Path
from typing import NamedTuple

from benchmarks.recipes.job import LOCAL_STEPS, ROUND_COUNT, TOTAL_STEPS, Job
from pullpush import Client
from pullpush.algorithm.settings import AlgorithmSettings
from pullpush.auditor.service import run_auditor
from pullpush.config import RunSettings
from pullpush.launcher.local.local_cluster import LocalCluster
from pullpush.launcher.topology import get_worker_environment
from pullpush.worker.environment import INITIAL_MODEL_VARIABLE, select_worker_state_directory

MAX_ACCURACY_LOSS = 2.5
"""In points, on 1,280 test samples."""
TIMEOUT_SECONDS = 300
_MODULES = "benchmarks.recipes.torch_recipes", "benchmarks.recipes.trainer_recipes"


class Scenario(NamedTuple):
    kill_steps: tuple[int, ...] = ()
    """The steps before which worker 1 is killed."""
    is_audited: bool = False
    loses_files: bool = False
    """Whether each restart lacks the worker's earlier loop record, as on a new host."""


SCENARIOS = {
    "no-fault": Scenario(),
    "first-round": Scenario((7,)),
    "middle-round": Scenario((TOTAL_STEPS // 2 + 7,)),
    "last-round": Scenario((TOTAL_STEPS - 7,)),
    "three-kills": Scenario((7, TOTAL_STEPS // 2 + 7, TOTAL_STEPS - 7)),
    "new-host": Scenario((TOTAL_STEPS // 2 + 7,), loses_files=True),
    "audited": Scenario(is_audited=True),
}
EXPECTED_DIFFERENCES = {
    ("augmentation_off_in_one_epoch", "audited"): "the script does not replay",
    ("lightning_hook_in_one_epoch", "audited"): "the script does not replay",
    ("lightning_reloaded_loader", "audited"): "the loop changed its loader",
    # WRONG-1054
    **dict.fromkeys(itertools.product(("sampler_curriculum", "transformers_sampler_curriculum"), SCENARIOS), "noise"),
    # WRONG-1057
    ("augmentation_off_in_one_epoch", "new-host"): "has noise = [0.25]",
    ("lightning_hook_in_one_epoch", "new-host"): "has noise = [0.25]",
}
"""The refusals, which come before round 1, and the open bugs. Each has a part of its message."""

_context = multiprocessing.get_context("forkserver")  # Importing the frameworks takes longer than a run.
_process_lock = threading.Lock()
"""`Process.start` polls every child, and of two threads that read one exit code, the second gets 255."""


def load_recipes():
    """Returns each recipe's function by its name."""
    members = [member for name in _MODULES for member in vars(importlib.import_module(name)).items()]
    return {name.removeprefix("train_"): function for name, function in members if name.startswith("train_")}


def _train(recipe, log_path, kill_steps, index):
    for name in "RANK", "WORLD_SIZE", "LOCAL_RANK", "LOCAL_WORLD_SIZE":  # A forked worker gets no process group.
        os.environ.pop(name, None)
    runpy.run_path(str(Path(__file__).parents[2] / "tests" / "frameworks" / "site" / "sitecustomize.py"))
    load_recipes()[recipe](Job(index, log_path, kill_steps))


def _call_function(function, directory, variables):
    os.chdir(directory)
    os.dup2(output := os.open("output.log", os.O_WRONLY | os.O_CREAT | os.O_APPEND), 1)
    os.dup2(output, 2)
    os.environ.update(variables, HF_HUB_OFFLINE="1")
    multiprocessing.set_start_method("fork", force=True)
    function()


def _start_process(stack, directory, function, variables=()):
    directory.mkdir(parents=True, exist_ok=True)
    _context.set_forkserver_preload([__name__, *_MODULES, "torch._dynamo", "transformers.trainer"])
    process = _context.Process(target=_call_function, args=(function, directory, dict(variables)))
    with _process_lock:
        process.start()
    stack.callback(_stop_process, process)
    return process


def _stop_process(process):
    with _process_lock:
        process.kill()
        process.join()


def _get_exit_code(process):
    with _process_lock:
        return process.exitcode


def _check_exit(exit_code, directory):
    if exit_code:
        lines = (directory / "output.log").read_text().splitlines()
        raise ChildProcessError(f"{directory.name} exited with {exit_code}: {''.join(lines[-1:])}")


def _run_process(directory, function, variables=()):
    with contextlib.ExitStack() as stack:
        process = _start_process(stack, directory, function, variables)
        while (exit_code := _get_exit_code(process)) is None:
            time.sleep(0.05)
        _check_exit(exit_code, directory)


def _run_cluster(recipe, scenario, directory):
    """Returns the audits' verdicts. Each round waits for all steps of both workers, so step indices are comparable."""
    run = RunSettings(rounds=ROUND_COUNT, local_steps=LOCAL_STEPS, min_local_steps=LOCAL_STEPS, quorum=2)
    options = {"auditor_count": 1, "algorithm": AlgorithmSettings(rule="audited")} if scenario.is_audited else {}
    with contextlib.ExitStack() as stack:
        cluster = stack.enter_context(LocalCluster.create(directory / "cluster", run, worker_count=2, **options))
        config, replay = cluster.config, partial(_train, recipe, None, ())
        variables = get_worker_environment(config, 0, [0]) | {INITIAL_MODEL_VARIABLE: str(config.initial_model_path)}
        _run_process(directory / "capture", partial(replay, 0), variables)
        cluster.start()

        def start_process(name):
            if name in config.auditors:
                return _start_process(stack, directory / name, partial(run_auditor, config, name, replay))
            index = workers.index(name)
            train = partial(_train, recipe, directory / name / "steps.jsonl", scenario.kill_steps * index, index)
            return _start_process(stack, directory / name, train, get_worker_environment(config, index, [index]))

        workers = ["worker-0", "worker-1"]
        processes = {name: start_process(name) for name in [*config.auditors, *workers]}
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while any(_get_exit_code(processes[name]) != 0 for name in workers):
            if time.monotonic() > deadline:
                raise ChildProcessError(f"the run did not end within {TIMEOUT_SECONDS} s")
            time.sleep(0.05)
            for name, process in processes.items():
                if (exit_code := _get_exit_code(process)) == -signal.SIGKILL and scenario.kill_steps:
                    if scenario.loses_files:
                        shutil.rmtree(select_worker_state_directory(config) / "loops", ignore_errors=True)
                    processes[name] = start_process(name)
                else:
                    _check_exit(exit_code, directory / name)
        with Client(config.path) as client:
            return [event.verdict for record in client.get_records(1) for event in record.audit_events]


def _read_log(directory):
    """Returns the last entry of each step, since a step may be repeated, and of each result."""
    entries = map(json.loads, (directory / "steps.jsonl").read_text().splitlines())
    return {entry.get("step", entry.get("result")): entry for entry in entries}


def _are_equal(actual, expected):
    if isinstance(expected, list):
        return len(actual) == len(expected) and all(map(_are_equal, actual, expected))
    return math.isclose(actual, expected, rel_tol=1e-9) if isinstance(expected, float) else actual == expected


def _find_difference(log, plain_log):
    for key, expected in plain_log.items():
        if not (actual := log.get(key)):
            return f"{key} is missing"
        if "result" in expected:
            if actual["accuracy"] < expected["accuracy"] - MAX_ACCURACY_LOSS:
                return f"the {key} has {actual['accuracy']:.1f}% in place of {expected['accuracy']:.1f}%"
        elif names := [name for name in expected if not _are_equal(actual[name], expected[name])]:
            return f"step {key} has {names[0]} = {actual[names[0]]} in place of {expected[names[0]]}"
    return None


def compare_recipe(recipe, scenario_name, directory):
    """Returns the differences from plain PyTorch, or the error of a process that has failed or was refused."""
    scenario = SCENARIOS[scenario_name]
    _run_process(directory / "plain", partial(_train, recipe, directory / "plain" / "steps.jsonl", (), None))
    try:
        verdicts = _run_cluster(recipe, scenario, directory)
    except ChildProcessError as error:
        return [str(error)]
    plain_log, *logs = (_read_log(directory / name) for name in ("plain", "worker-0", "worker-1"))
    differences = [
        f"worker {index}: {text}" for index, log in enumerate(logs) if (text := _find_difference(log, plain_log))
    ]
    # After a restart, an average starts anew.
    for name in {"model", "average"} & plain_log.keys() if not scenario.kill_steps else ():
        checksums = [log[name]["checksum"] for log in logs]
        if not math.isclose(*checksums, rel_tol=1e-5 if name == "average" else 0):  # Each worker measures the decay.
            differences.append(f"the workers' checksums of the {name} are {checksums}")
    if len(list(directory.glob("worker-1/*.killed-*"))) != len(scenario.kill_steps):
        differences.append("a kill did not happen")
    if scenario.is_audited and set(verdicts) != {"passed"}:
        differences.append(f"the audits' verdicts are {verdicts}")
    return differences
