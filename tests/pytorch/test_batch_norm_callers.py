"""A BatchNorm layer that only some of the workers call."""

import pytest
import torch
from torch import nn

from harness.torch_training import read_state_dict, run_workers, start_cluster
from pullpush import Worker
from pullpush.algorithm.settings import AlgorithmSettings
from pullpush.errors import ConfigError

WORKER_COUNT = 7
ALGORITHM = AlgorithmSettings(byzantine_fraction=0.15, rule="mean")  # f = 1


def create_model():
    return nn.ModuleDict({"shared": nn.BatchNorm1d(4), "rare": nn.BatchNorm1d(4)})


@pytest.mark.parametrize("caller_count", [2, 3])
def test_layer_has_the_statistics_of_its_callers_or_only_they_stop(tmp_path, caller_count):
    """WRONG-105. The callers' inputs change in every round."""

    def train_worker(index):
        model = create_model()
        optimizer = torch.optim.SGD(model.parameters(), 1e-3)
        inputs = torch.randn(256, 4, generator=torch.Generator().manual_seed(0))
        try:
            with Worker(model, optimizer, cluster.config.path, index=index) as worker:
                for batch in worker.iterate([inputs]):
                    optimizer.zero_grad()
                    loss = model["shared"](batch).square().mean()
                    if index < caller_count:
                        loss += model["rare"](batch + 0.5 + worker.round.number / 20).square().mean()
                    loss.backward()
                    optimizer.step()
        except ConfigError as error:
            return str(error)

    options = {"rounds": 6, "local_steps": 5, "quorum": 5, "deadline_seconds": 600, "algorithm": ALGORITHM}
    with start_cluster(tmp_path, create_model(), worker_count=WORKER_COUNT, **options) as cluster:
        errors = run_workers(train_worker, WORKER_COUNT)
        means = [read_state_dict(cluster, number)["rare.running_mean"].mean() for number in (3, 6)]
    assert not any(errors[caller_count:])
    if caller_count == 2:
        assert all("layer 'rare' gets no statistics, because at most 2f = 2 workers" in error for error in errors[:2])
    else:
        assert not any(errors)
        assert 0.5 < means[0] < means[1] - 0.05
