"""BatchNorm after a ReLU, where channels die and fire again."""

import functools

import pytest
import torch
from torch import nn

from harness.torch_training import run_workers, start_cluster, take_step
from pullpush import Worker
from pullpush.algorithm.settings import AlgorithmSettings
from pullpush.launcher.local.local_cluster import LocalCluster
from pullpush.worker.torch.batch_norm import FleetBatchNorm
from tests.pytorch.batch_norm_rounds import calibrate_on_batch, create_round

PROTOTYPES = torch.randn(10, 32, generator=torch.Generator().manual_seed(0))


def create_model(seed):
    torch.manual_seed(seed)
    blocks = [nn.Sequential(nn.Linear(width, 64), nn.ReLU(), nn.BatchNorm1d(64)) for width in (32, 64, 64)]
    return nn.Sequential(*blocks, nn.Linear(64, 10))


def create_samples(count, seed):
    generator = torch.Generator().manual_seed(seed)
    labels = torch.randint(10, (count,), generator=generator)
    return 2 + (PROTOTYPES[labels] + 2 * torch.randn(count, 32, generator=generator)) / 5**0.5, labels


@pytest.mark.parametrize("seed", [0, 1])
def test_final_model_is_accurate_in_evaluation_mode(tmp_path, monkeypatch, seed):
    """WRONG-67"""
    monkeypatch.setattr(LocalCluster, "create", functools.partial(LocalCluster.create, sketch_seed=seed))
    models = [create_model(seed) for _ in range(4)]

    def train_worker(index):
        model = models[index]
        inputs, labels = create_samples(16_000, index + 1)
        optimizer = torch.optim.SGD(model.parameters(), 0.1, momentum=0.9, foreach=True)
        scheduler = torch.optim.lr_scheduler.CosineAnnealingLR(optimizer, 12)
        with Worker(model, optimizer, cluster.config.path, scheduler=scheduler, index=index) as worker:
            for batch in worker.iterate(list(zip(inputs.split(32), labels.split(32), strict=True))):
                take_step(model, optimizer, batch)

    options = {"rounds": 12, "local_steps": 100, "deadline_seconds": 600, "algorithm": AlgorithmSettings()}
    with start_cluster(tmp_path, models[0], worker_count=4, **options) as cluster:
        run_workers(train_worker, 4)
    inputs, labels = create_samples(4000, seed=100)
    with torch.no_grad():
        assert (models[0].eval()(inputs).argmax(1) == labels).float().mean() > 0.78


@pytest.mark.parametrize(("first_module", "mean"), [(nn.Identity(), 1), (nn.Embedding(2, 2), 1), (nn.Linear(2, 2), 0)])
@pytest.mark.parametrize("has_gradient", [False, True])
def test_small_feature_of_the_data_keeps_its_offset(first_module, mean, has_gradient):
    """ACCURACY-25"""
    layer = nn.BatchNorm1d(3)
    layer.running_mean[:] = mean
    layer.running_var[:] = torch.tensor([1, 1, 1e4])
    batch = mean + 1 + torch.randn(500, 3, generator=torch.Generator().manual_seed(0)) * layer.running_var.sqrt()
    batch_norm = FleetBatchNorm(nn.ModuleList([first_module, layer]), 1)
    for round_number in (2, 3):
        batch_norm.begin_round(create_round(round_number, 1), 0.1)
        outputs = layer(batch.requires_grad_(has_gradient).clone())
        assert batch_norm.review_batch(1) == (round_number == 2)
        batch_norm.finish_round(1)
    batch_norm.close()
    assert outputs[:, 0].mean().item() == pytest.approx(1, abs=0.15)


@pytest.mark.parametrize("first_module", [nn.Identity(), nn.EmbeddingBag(2, 2)])
@pytest.mark.parametrize("activation", [nn.ReLU(), nn.GELU()])
def test_dead_channel_of_a_hidden_layer_is_not_amplified_whatever_the_order_of_registration(first_module, activation):
    """WRONG-78"""
    layer = nn.BatchNorm1d(8)
    layer.running_mean[1:] = 1
    layer.running_var[0] = 0
    batch = activation(1 + torch.randn(500, 8, generator=torch.Generator().manual_seed(0), requires_grad=True))
    batch_norm = FleetBatchNorm(nn.ModuleList([first_module, layer]), 5)
    calibrate_on_batch(batch_norm, lambda: layer(batch), local_steps=5)
    assert layer(batch)[:, 0].square().mean().item() == pytest.approx(1, abs=0.01)
    batch_norm.close()


def test_restarted_worker_does_not_amplify_a_dead_channel_that_fires():
    layer = nn.BatchNorm1d(8)
    layer.running_mean[1:] = 1
    layer.running_var[0] = 0
    batch = 1 + torch.randn(500, 8, generator=torch.Generator().manual_seed(0))
    batch_norm = FleetBatchNorm(nn.Sequential(nn.Linear(8, 8), nn.ReLU(), layer), 5)
    batch_norm.begin_round(create_round(3, 5), 0.1)
    for step_count in range(1, 5):
        assert layer(batch)[:, 0].square().mean().item() == pytest.approx(1, abs=0.01)
        batch_norm.review_batch(step_count)
    batch_norm.close()


def test_small_positive_columns_beside_a_rectified_branch_count_as_data():
    """WRONG-78"""
    layer = nn.BatchNorm1d(8)
    values = torch.randn(500, 8, generator=torch.Generator().manual_seed(0), requires_grad=True)
    batch_norm = FleetBatchNorm(layer, 5)
    batch_norm.begin_round(create_round(1, 5), 0.1)
    layer(torch.cat([0.5 + 0.05 * values[:, :4].detach(), values[:, 4:].relu()], dim=1))
    batch_norm.review_batch(5)
    assert batch_norm.statistics.roles.is_data.tolist() == [True] * 4 + [False] * 4
    batch_norm.close()


class BranchModel(nn.Module):
    def __init__(self, join_parts):
        super().__init__()
        self.norm = nn.BatchNorm1d(4)
        self.embedding = nn.Embedding(3, 2)
        self.linear = nn.Linear(2, 2)
        self.join_parts = join_parts

    def forward(self, counts, categories):
        return self.norm(self.join_parts(counts, self.embedding(categories), nn.functional.gelu(self.linear(counts))))


@pytest.mark.parametrize("backend", [None, "eager", "aot_eager"])
@pytest.mark.parametrize(
    ("join_parts", "expected"),
    [
        (lambda data, embedded, hidden: torch.cat([data, embedded], 1), [1, 1, 1, 1]),
        (lambda data, embedded, hidden: torch.cat([data, embedded.relu()], -1), [1, 1, 0, 0]),
        (lambda data, embedded, hidden: torch.cat([hidden, data], 1) * 2, [0, 0, 1, 1]),
        (lambda data, embedded, hidden: torch.cat([hidden, embedded.relu()], 1), [0, 0, 0, 0]),
        (lambda data, embedded, hidden: torch.cat([hidden, hidden]).repeat(1, 2), [0, 0, 0, 0]),
        (lambda data, embedded, hidden: torch.stack([data, hidden, embedded, hidden], 1), [1, 0, 1, 0]),
        (lambda data, embedded, hidden: torch.stack([data, embedded], 1).flatten(1), [1, 1, 1, 1]),
    ],
)
def test_data_channels_follow_from_the_graph_and_not_from_the_values(join_parts, expected, backend, capfd):
    """WRONG-113"""
    torch.compiler.reset()
    model = BranchModel(join_parts)
    forward = torch.compile(model, backend=backend, fullgraph=True) if backend else model
    batch_norm = FleetBatchNorm(model, 5)
    batch_norm.begin_round(create_round(1, 5), 0.1)
    for step_count, batch_size in enumerate([50, 40], start=1):
        forward(0.01 * torch.eye(batch_size, 2), torch.arange(batch_size) % 3).sum().backward()
        batch_norm.review_batch(step_count)
        assert batch_norm.statistics.roles.is_data.tolist() == expected
    batch_norm.close()
    assert not capfd.readouterr().err
