"""BatchNorm in runs whose workers each hold mostly one class."""

import math

import msgspec
import pytest
import torch

from harness.torch_training import (
    PLAIN_AVERAGE,
    create_batches,
    create_classifier,
    create_samples,
    measure_accuracy,
    read_state_dict,
    run_workers,
    start_cluster,
    take_step,
)
from pullpush import Worker

ROUND_COUNT = 30
ALGORITHM = msgspec.structs.replace(PLAIN_AVERAGE, batch_norm="fleet", outer_momentum=0.5)


def measure_round_accuracies(directory, create_model, prepare=lambda model: model, algorithm=ALGORITHM):
    """Returns the accuracy of every commit, from round 0."""

    def train(index):
        inputs, labels = create_samples(index, 2048)
        batches = [(batch, torch.full((16,), index)) for batch in inputs[labels == index][:400].split(16)]
        model = models[index]
        optimizer = torch.optim.SGD(model.parameters(), lr=0.05)

        def get_factor(completed_rounds):
            return (1 + math.cos(math.pi * completed_rounds / ROUND_COUNT)) / 2

        with Worker(model, optimizer, cluster.config.path, scheduler=get_factor, index=index) as worker:
            for batch in worker.iterate(batches):
                take_step(model.train(), optimizer, batch)

    models = [prepare(create_model()) for _ in range(4)]
    options = {"worker_count": 4, "rounds": ROUND_COUNT, "local_steps": 10, "algorithm": algorithm}
    with start_cluster(directory, create_model(), **options) as cluster:
        run_workers(train, 4)
        return [measure_accuracy(read_state_dict(cluster, number)) for number in range(ROUND_COUNT + 1)]


@pytest.mark.filterwarnings("ignore:.*torch.jit")
@pytest.mark.parametrize("prepare", [torch.nn.Module.train, torch.jit.script])
def test_commits_are_accurate_from_40_percent_of_the_run(tmp_path, prepare):
    accuracies = measure_round_accuracies(tmp_path, create_classifier, prepare)
    assert min(accuracies[ROUND_COUNT * 4 // 10 :]) > 0.95


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="ACCURACY-15: local statistics remove a class's mean")
def test_final_commit_is_accurate_with_local_statistics(tmp_path):
    algorithm = msgspec.structs.replace(ALGORITHM, batch_norm="local")
    assert measure_round_accuracies(tmp_path, create_classifier, algorithm=algorithm)[-1] > 0.95


def create_trained_classifier():
    model = create_classifier()
    optimizer = torch.optim.SGD(model.parameters(), lr=0.1)
    for batch in create_batches(9, count=200):
        take_step(model, optimizer, batch)
    return model


def test_warm_start_keeps_its_accuracy(tmp_path):
    assert min(measure_round_accuracies(tmp_path, create_trained_classifier)) > 0.97


@pytest.mark.parametrize("input_factor", [1e-3, 1e3, 1e15])
def test_buffers_from_different_data_are_replaced_after_a_reset(tmp_path, input_factor):
    """With one worker and a constant rate, a layer that starts without statistics trains as plain BatchNorm does."""
    batches = [(input_factor * inputs, labels) for inputs, labels in create_batches(0, count=6)]
    model = create_trained_classifier()
    expected = create_trained_classifier()
    optimizer = torch.optim.SGD(expected.parameters(), lr=0.01, momentum=0.9)
    for batch in batches:
        take_step(expected, optimizer, batch)
    optimizer = torch.optim.SGD(model.parameters(), lr=0.01, momentum=0.9)
    options = {"rounds": 1, "local_steps": len(batches), "algorithm": ALGORITHM}
    with (
        start_cluster(tmp_path, model, batch_norm_start="reset", **options) as cluster,
        Worker(model, optimizer, cluster.config.path, index=0) as worker,
    ):
        for batch in worker.iterate(batches):
            take_step(model, optimizer, batch)
    torch.testing.assert_close(list(model.parameters()), list(expected.parameters()), rtol=0, atol=1e-4)
    assert model[1].running_var.median() / input_factor**2 == pytest.approx(2, rel=0.9)
