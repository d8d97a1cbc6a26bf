import dataclasses
import os
import subprocess
import sys
from pathlib import Path

import msgspec
import numpy as np
import pytest
import torch

from benchmarks.simulation.cluster import Attack, Simulation
from benchmarks.simulation.network import Network, Optimizer
from benchmarks.simulation.problem import Scenario
from harness.clusters import LARGE_RUN_SETTINGS
from harness.fashion_files import install_fashion_files
from harness.torch_training import read_state_dict, run_workers, save_module
from harness.toy_method import run_with_toys
from pullpush import Worker
from pullpush.algorithm.adjusted_loss import compute_adjustment
from pullpush.algorithm.fleet_statistics import FleetStatistics
from pullpush.algorithm.settings import AlgorithmSettings
from pullpush.config import RunSettings
from pullpush.demo.tasks import create_task
from pullpush.launcher.local.local_cluster import LocalCluster
from pullpush.worker.torch.batch_norm_layers import RedirectedLayers, gather_rows
from pullpush.worker.torch.loss import AdjustedLoss
from pullpush.worker.torch.second_moment import average_second_moments, select_averaged_parameters

FLOAT32 = {"upload_bits": 32, "download_bits": 32}
NEEDS_PRECONDITIONER = pytest.mark.skipif(
    torch.__version__ < "2.6", reason="input_shape needs torch.compiler.set_stance"
)


@pytest.mark.parametrize(
    ("name", "second_moment", "is_fleet", "batch_count"),
    [
        ("mlp", None, False, 3),
        ("mlp", "element", False, 1),
        ("mlp", "output", False, 1),
        ("mlp", "tensor", False, 1),
        ("cnn", None, False, 1),
        ("cnn", None, True, 1),
        ("resnet", None, False, 1),
        ("resnet", None, True, 1),
    ],
)
def test_kernels_match_pytorch(tmp_path, monkeypatch, name, second_moment, is_fleet, batch_count):
    install_fashion_files(tmp_path, monkeypatch)
    optimizer_name = "adamw" if second_moment else "sgd"
    second_moment = second_moment or "element"
    task = create_task(name, worker_count=128 if name == "resnet" else 256, site_count=4, seed=0)
    (inputs, labels) = task.get_shard(0)
    generator = np.random.default_rng(0)
    samples = generator.integers(len(labels), size=(5, batch_count, 16))
    counts = labels.bincount(minlength=task.class_count)
    criterion = AdjustedLoss(torch.nn.CrossEntropyLoss(), counts, worker_count=256)

    def warm_up(model):
        """Gives the model the statistics of all classes, so that the worker's differ."""
        for batch in task.held_out[0][::40].expand(30, -1, -1, -1, -1):
            model(batch)
        return model

    expected = task.create_model()
    optimizer = torch.optim.SGD(expected.parameters(), 0.01, momentum=0.9, weight_decay=0.01)
    if optimizer_name == "adamw":
        optimizer = torch.optim.AdamW(expected.parameters(), 0.01, weight_decay=0.01)
    fleet = None
    if is_fleet:  # The simulator neither undoes a calibration's steps nor leaves out outlying batches.
        layers = RedirectedLayers(warm_up(expected))
        layers.redirect()
        statistics = FleetStatistics(layers.channels.counts, layers.epsilons, local_steps=15)
        statistics.begin_round(1, layers.read_buffers(), 0.01)
        layers.load_coefficients(statistics.compute_coefficients(), statistics.averaging_rate)
    for step_index, batch in enumerate(samples.reshape(5, -1)):
        optimizer.zero_grad()
        criterion(expected(inputs[batch]), labels[batch]).backward()
        optimizer.step()
        average_second_moments(optimizer, select_averaged_parameters(expected, second_moment), step_index)
        if is_fleet and step_index + 1 in (1, statistics.window, 5):
            averages = gather_rows([normalizer.eager_averages for normalizer in layers.normalizers])
            statistics.record(step_index + 1, averages, step_index + 1)
            layers.load_coefficients(statistics.compute_coefficients(), statistics.averaging_rate)

    network = Network(warm_up(task.create_model()) if is_fleet else task.create_model(), inputs.shape[1:], 16)
    if is_fleet:
        fleet = network.create_fleet_statistics(local_steps=15)
        fleet.begin_round(1, network.initial_statistics[network.statistics_indices].astype(np.float64), 0.01)
    values = network.initial_parameters, network.initial_statistics
    state = Optimizer(optimizer_name, 0.01, len(values[0]), second_moment)
    shard = (inputs.numpy(), labels.numpy())
    network.train(
        shard,
        samples,
        *values,
        state,
        0.01,
        adjustment=compute_adjustment(counts, worker_count=256),
        fleet=fleet,
    )
    if is_fleet:
        layers.store_buffers(statistics.finish_round(0.9))
        layers.close()
        values[1][network.statistics_indices] = fleet.finish_round(0.9)
    for key, tensor in network.load(*values).state_dict().items():
        if tensor.is_floating_point():
            torch.testing.assert_close(tensor, expected.state_dict()[key], rtol=0, atol=1e-4)


@pytest.mark.parametrize(
    ("name", "bits", "input_shape", "tolerance"),
    [
        ("mlp", {}, None, 0.05),
        ("cnn", FLOAT32, None, 0.01),
        pytest.param("mlp", FLOAT32, (32,), 0.01, marks=NEEDS_PRECONDITIONER),
        pytest.param("cnn", FLOAT32, (3, 8, 8), 0.01, marks=NEEDS_PRECONDITIONER),
    ],
)
def test_simulation_agrees_with_a_cluster_of_processes(tmp_path, name, bits, input_shape, tolerance):
    """Both see the same batches. With the default encodings, they differ by their dither."""
    worker_count = 10
    round_count = 4
    step_count = 10
    settings = msgspec.structs.replace(LARGE_RUN_SETTINGS, **bits)
    fleet = {"worker_count": worker_count, "site_count": 2, "seed": 0}
    task = create_task(name, **fleet)
    scenario = Scenario(task=name, round_count=round_count, local_steps=step_count, has_stragglers=False, **fleet)
    simulation = Simulation(dataclasses.replace(scenario, has_input_shape=bool(input_shape)), settings)
    counts = simulation.problem.count_classes()

    def train(index):
        (inputs, labels) = task.get_shard(index)
        generator = np.random.default_rng([0, 4, index])
        batches = generator.integers(len(labels), size=(round_count * step_count, 16))
        model = task.create_model()
        optimizer = task.create_optimizer(model)
        prior = task.get_reference_prior(index)
        criterion = AdjustedLoss(torch.nn.CrossEntropyLoss(), counts[index], prior, worker_count=worker_count)

        def get_factor(completed_rounds):
            return task.get_learning_rate_factor(completed_rounds / round_count)

        with Worker(
            model, optimizer, cluster.config.path, scheduler=get_factor, index=index, input_shape=input_shape
        ) as worker:
            for batch in worker.iterate(list(batches)):
                optimizer.zero_grad()
                criterion(model(inputs[batch]), labels[batch]).backward()
                optimizer.step()

    run = RunSettings(rounds=round_count, local_steps=step_count, min_local_steps=step_count, quorum=worker_count)
    options = {"worker_count": worker_count, "site_count": 2, "shard_sizes": task.shard_sizes, "sketch_seed": 0}
    with LocalCluster.create(tmp_path, run, algorithm=settings, **options) as cluster:
        save_module(cluster.config.initial_model_path, task.create_model())
        cluster.start()
        run_workers(train, worker_count)
        expected = read_state_dict(cluster)

    simulation.run()
    initial = task.create_model().state_dict()
    actual = simulation.network.module.state_dict()
    for key, tensor in expected.items():
        if tensor.is_floating_point():
            assert (actual[key] - tensor).norm() < tolerance * (tensor - initial[key]).norm(), key


def test_filtered_worker_has_no_part_in_the_median_of_the_buffers():
    class ScaledUpdate(Attack):
        attackers = np.array([0])

        def corrupt_uploads(self, simulation, uploads):
            uploads.updates[0] *= 1e6
            uploads.statistics[:] = np.arange(10)[:, None]

    scenario = Scenario(task="cnn", worker_count=10, round_count=2, local_steps=5, has_stragglers=False)
    simulation = Simulation(scenario, AlgorithmSettings(), ScaledUpdate())
    simulation.run_round()
    assert np.flatnonzero(simulation.weight_fractions == 0).tolist() == [0]
    assert (simulation.statistics == 5).all()


PRINT_MODEL_HASHES = """
import hashlib, sys
from pullpush.worker.torch import second_moment
if sys.argv[1:]:
    second_moment.get_averaging_interval = lambda beta: int(sys.argv[1])
from benchmarks.simulation.cluster import AlgorithmSettings, Scenario, Simulation
for options in ({"task": "cnn"}, {"task": "mlp", "optimizer": "adamw"}):
    simulation = Simulation(Scenario(worker_count=10, round_count=3, local_steps=20, **options), AlgorithmSettings())
    simulation.run()
    print(hashlib.sha256(simulation.model).hexdigest())
"""


def test_results_do_not_depend_on_the_state_of_the_kernel_cache(tmp_path):
    """Covers the product's kernels too, which the simulation calls."""

    def compute_model_hashes(*arguments):
        environment = os.environ | {"NUMBA_CACHE_DIR": str(tmp_path), "OMP_NUM_THREADS": "1"}
        command = [sys.executable, "-c", PRINT_MODEL_HASHES, *arguments]
        return subprocess.check_output(command, env=environment, cwd=Path(__file__).parents[2], text=True).split()

    cold_hashes = compute_model_hashes()
    assert list(tmp_path.rglob("backprop.train-*.nbc")) and list(tmp_path.rglob("sketch._measure_blocks_*.nbc"))
    assert compute_model_hashes() == cold_hashes
    # The kernels compile in a constant from another file, so a change of it must not be answered from the cache.
    assert compute_model_hashes("3")[1] != cold_hashes[1]


RUN_TOY_ROUNDS = """
import json
import numpy as np
from benchmarks.simulation.cluster import AlgorithmSettings, Scenario, Simulation
scenario = Scenario(task="mlp", worker_count=4, round_count=2, local_steps=5)
simulation = Simulation(scenario, AlgorithmSettings(rule="toy"))
initial_model = simulation.model.copy()
simulation.run_round()
step_error = np.abs(simulation.model - initial_model - simulation.outer_state["total"]).max()
largest = simulation.channel_values["toy"].view(np.float32)[0] / initial_model.max()
simulation.run_round()
print(json.dumps([simulation.spread, float(step_error), float(largest)]))
"""


def test_simulation_calls_a_toy_rule_optimizer_and_channel(tmp_path):
    spread, step_error, relative_largest_parameter = run_with_toys(RUN_TOY_ROUNDS, tmp_path)
    assert spread == 2
    assert step_error < 1e-6
    assert relative_largest_parameter == pytest.approx(1, abs=0.2)
