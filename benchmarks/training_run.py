"""Trains a task of `benchmarks.accuracy` with PyTorch worker processes, and prints held-out accuracy and utilization.

On one machine:

    python -m benchmarks.training_run local --task mixture --workers 256 --seed 10 --compute-seconds 5

A worker needs about 0.4 s of CPU per round, or 1 s for `cnn`. Set --compute-seconds high enough for the cores, so that
`steps_mean` is near 455; otherwise waiting for a core makes more stragglers than the simulator has.

On separate machines, write a cluster file with `python -m benchmarks.sync_round plan`, run `prepare` on its directory
with the task's options, and copy the directory to every host. Then start `workers` on the worker hosts,
`pullpush server` on the server hosts, and `report` anywhere. `check` takes the directory with all hosts' `history/`.
"""

import argparse
import multiprocessing.connection
import shutil
import statistics
import sys
import tempfile
from pathlib import Path

import msgspec
import numpy as np
import torch

import pullpush
from benchmarks.sync_round import load_config, print_figures, summarize
from benchmarks.training_workload import StepPacer, TrainingData, get_relative_slowdown
from pullpush.cli.local.local_cluster import LocalCluster
from pullpush.config import RunSettings
from pullpush.demo.attacks import ATTACK_NAMES, corrupt_labels, corrupt_model
from pullpush.demo.tasks import TASKS
from pullpush.worker.torch_loss import AdjustedLoss
from pullpush.worker.torch_tensors import convert_to_array, describe_tensors, get_tensors
from tests.faults.checker import Evidence, check_order
from tests.faults.history import HistoryReader, Observed, Recorder

ATTACKER_FRACTION = 0.1
_SHIFT_STRENGTH = 0.07
_PADDING_CHANGE = 1e-9
"""Per value and round: far too small to affect the rule's decisions."""


class Job(msgspec.Struct, frozen=True):
    """The options that every host needs. `prepare` saves them beside the cluster file."""

    task: str
    seed: int
    attack: str | None
    strength: float | None
    compute_seconds: float
    parameters: int
    learning_rate: float | None

    def count_attackers(self, config):
        """The attackers have the lowest indices, so they are all in the first site."""
        return int(ATTACKER_FRACTION * config.worker_count) if self.attack else 0


def load_run(options):
    config = load_config(options)
    job = msgspec.json.decode(config.resolve_path("job.json").read_bytes(), type=Job)
    return config, job, TrainingData(job.task, config.worker_count, len(set(config.worker_sites)), job.seed)


def add_padding(job, model):
    """Adds a parameter that no step uses, so that rounds transfer `job.parameters` values."""
    if (count := job.parameters - sum(each.numel() for each in model.parameters())) > 0:
        model.padding = torch.nn.Parameter(torch.ones(count) * _PADDING_CHANGE)
    return model


def corrupt_upload(job, worker, generator):
    """Adds the attack to the error-feedback residual, so that the attacker keeps the state of an honest worker."""
    arrays = worker.array_worker
    sent = arrays.parameters.copy()
    if job.attack == "shift-constant":  # along a direction from a seed that all attackers share
        shared_generator, direction = torch.Generator().manual_seed(0), np.zeros_like(sent)
        for spec in arrays.layout.get_specs("parameter"):
            arrays.layout.get_view(spec, direction)[:] = torch.randn(spec.shape, generator=shared_generator).numpy()
        sent += (
            (job.strength or _SHIFT_STRENGTH) * arrays.verified_commit.spread / np.linalg.norm(direction) * direction
        )
    else:
        settings = {"round_number": worker.round.number, "generator": generator, "strength": job.strength}
        corrupt_model(job.attack, sent, arrays.start, **settings)
    arrays._consensus._residual += sent - arrays.parameters


def record_commit(recorder, commit):
    fields = {name: getattr(commit, name) for name in ("round", "model_hash", "attempt", "parent_hash")}
    recorder.record(Observed(source="worker", **fields))


def run_worker(config, job, data, index):
    task, is_attacker = data.task, index < job.count_attackers(config)
    generator, recorder = np.random.default_rng(index), Recorder(config.resolve_path("history"), f"worker-{index}")
    if is_attacker and job.attack in ATTACK_NAMES:
        inputs, labels = data.problem.shards[index]
        data.problem.shards[index] = inputs, corrupt_labels(job.attack, labels, task.class_count)
    model = task.create_model()
    optimizer = task.create_optimizer(model)
    for group in optimizer.param_groups:
        group["lr"] = job.learning_rate or group["lr"]
    class_counts = np.bincount(data.problem.shards[index][1], minlength=task.class_count)
    criterion = AdjustedLoss(
        torch.nn.CrossEntropyLoss(), class_counts, task.get_reference_prior(index), worker_count=config.worker_count
    )

    def finish_training(arrays):
        if "padding" in arrays.tensors:
            arrays.tensors["padding"] += _PADDING_CHANGE
        if is_attacker:
            corrupt_upload(job, worker, generator)

    with pullpush.Worker(
        add_padding(job, model),
        optimizer,
        config.path,
        scheduler=lambda completed_rounds: task.get_learning_rate_factor(completed_rounds / config.run.rounds),
        index=index,
        on_round_end=finish_training,
    ) as worker:
        for inputs, labels in worker.iterate(data.iterate_batches(index)):
            if worker.step_count == 0:
                record_commit(recorder, worker.array_worker.verified_commit)
                fleet = config.worker_count, worker.round.number, job.seed
                slowdown = 1.0 if is_attacker else get_relative_slowdown(*fleet, data.slowdown_indices[index])
                pacer = StepPacer(job.compute_seconds / config.run.local_steps, slowdown)
            optimizer.zero_grad()
            criterion(model(inputs), labels).backward()
            optimizer.step()
            pacer.finish_step(worker.step_count)
        record_commit(recorder, worker.array_worker.verified_commit)


def run_workers(config, job, data, host):
    """Exits at the first failure, since the run could otherwise wait for its quorum without end."""
    hosts = [group.host for group in config.document.workers for _ in range(group.count)]
    context = multiprocessing.get_context("fork")
    processes = [
        context.Process(target=run_worker, name=f"worker {index}", args=(config, job, data, index), daemon=True)
        for index, each in enumerate(hosts)
        if each == host
    ]
    if not processes:
        sys.exit(f"{config.path} has no workers on --host {host}")
    for process in processes:
        process.start()
    while processes := [each for each in processes if each.exitcode != 0]:
        if failed := [each for each in processes if each.exitcode]:
            sys.exit(f"{failed[0].name} exited with {failed[0].exitcode}")
        multiprocessing.connection.wait([each.sentinel for each in processes])


def prepare_run(options):
    """Saves the job and the initial model, and sets the cluster file's rounds, steps and shard sizes."""
    job = msgspec.convert(vars(options), Job)
    (options.directory / "job.json").write_bytes(msgspec.json.encode(job))
    config, _, data = load_run(options)
    sizes, replace = iter(map(float, data.task.shard_sizes)), msgspec.structs.replace
    groups = [replace(each, shard_sizes=[next(sizes) for _ in range(each.count)]) for each in config.document.workers]
    run = replace(config.run, rounds=options.rounds, local_steps=options.local_steps)
    replace(config.document, run=run, workers=groups).save(config.path)
    tensors = get_tensors(add_padding(job, data.task.create_model()))
    arrays = {name: convert_to_array(tensor) for name, tensor in tensors.items()}
    pullpush.save_model(config.resolve_path(run.initial_model), arrays, describe_tensors(tensors))


def report_run(config, job, data):
    """Waits for the run to end, and verifies its chain. Prints the accuracy at each tenth, and then the figures."""
    figures, model = summarize(config, first_round=0), data.task.create_model()
    figures = {name: value for name, value in figures.items() if not isinstance(value, list)}
    with pullpush.Client(config.path, timeout_seconds=120) as client:
        records = list(client.verify())
        for number in sorted({-(-tenth * config.run.rounds // 10) for tenth in range(1, 11)}):
            arrays = client.get_model(number)
            model.load_state_dict({name: torch.tensor(arrays[name]) for name in model.state_dict()})
            scores, seconds = data.evaluate_model(model), records[number].committed_at - records[0].committed_at
            print(f"round {number} wall_seconds {seconds:.1f} accuracy {scores['accuracy']:.2f}", flush=True)
    sealed, attacker_count = [each for record in records for each in record.sealed], job.count_attackers(config)
    figures["contributors_min"] = min(len(record.contributors) for record in records[1:])
    figures["honest_trust"] = statistics.fmean(each.trust for each in sealed if each.worker >= attacker_count)
    if attacker_trusts := [each.trust for each in sealed if each.worker < attacker_count]:
        figures["attacker_trust"] = statistics.fmean(attacker_trusts)
    print_figures(msgspec.structs.asdict(job) | figures | scores)
    recorder = Recorder(config.resolve_path("history"), "reader-0")
    for record in records:
        record_commit(recorder, record.commit)


def check_history(options):
    """Checks P2: every worker saw, in order, the chain that `report` verified."""
    events = HistoryReader(options.directory / "history").read_new_events()
    violations = list(check_order(Evidence(load_config(options), events, [])))
    print_figures({"recorded_processes": len({each.actor for each in events}), "order_violations": len(violations)})
    if violations:
        sys.exit("\n".join(violations[:20]))


def run_local(options):
    with tempfile.TemporaryDirectory() as temporary:
        options.directory = options.directory or Path(temporary)
        fleet = {"worker_count": options.workers, "site_count": options.sites, "use_etcd": bool(shutil.which("etcd"))}
        with LocalCluster.create(options.directory, RunSettings(rounds=options.rounds), **fleet) as cluster:
            prepare_run(options)
            run = load_run(options)
            cluster.start()
            run_workers(*run, options.host)
            report_run(*run)
        check_history(options)


def main():
    commands = {
        "local": run_local,
        "prepare": prepare_run,
        "workers": lambda options: run_workers(*load_run(options), options.host),
        "report": lambda options: report_run(*load_run(options)),
        "check": check_history,
    }
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("command", choices=commands)
    add("--directory", type=Path, help="holds the cluster file and the data; optional for `local`")
    add("--host", default="127.0.0.1", help="for `workers`: this host's name in the cluster file")
    add("--workers", type=int, default=256, help="for `local`")
    add("--sites", type=int, default=4, help="for `local`")
    add("--task", choices=TASKS, default="mixture")
    add("--seed", type=int, default=10)
    add("--rounds", type=int, default=300)
    add("--local-steps", type=int, default=500)
    add("--attack", choices=("shift-constant", *ATTACK_NAMES), help="by a tenth of the workers")
    add("--strength", type=float, help=f"of the attack; shift-constant's is in spreads, by default {_SHIFT_STRENGTH}")
    add("--compute-seconds", type=float, default=0.0, help="the median worker's least time for a round's steps")
    add("--parameters", type=int, default=0, help="pads the model to this count")
    add("--learning-rate", type=float, help="by default the task's")
    options = parser.parse_args()
    if options.command != "local" and options.directory is None:
        parser.error(f"{options.command} needs --directory")
    commands[options.command](options)


if __name__ == "__main__":
    main()
