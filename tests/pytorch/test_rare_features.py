"""ACCURACY-26: frequent input features must not set Adam's step for rare ones."""

import msgspec
import pytest
import torch
from torch import nn

from harness.torch_training import PLAIN_AVERAGE, start_cluster
from pullpush import Worker
from pullpush.worker.torch.second_moment import average_second_moments, find_feature_axes


@pytest.mark.parametrize(
    ("second_moment", "layer_count"),
    [
        ("output", 1),
        ("tensor", 1),
        ("feature", 1),
        ("feature", 2),
    ],
)
def test_rare_feature_keeps_its_step_and_an_absent_class_does_not(tmp_path, second_moment, layer_count):
    model = nn.Sequential(*(nn.Linear(3, 3) for _ in range(layer_count)))
    weight = nn.init.zeros_(model[0].weight)
    optimizer = torch.optim.Adam(model.parameters(), lr=0.01)
    algorithm = msgspec.structs.replace(PLAIN_AVERAGE, second_moment=second_moment)
    scales = torch.tensor([1.0, 0.01, 0.5])
    with (
        start_cluster(tmp_path, model, rounds=1, local_steps=100, algorithm=algorithm) as cluster,
        Worker(model, optimizer, cluster.config.path, index=0) as worker,
    ):
        for _ in worker.iterate([None]):
            optimizer.zero_grad()
            (scales @ weight @ scales).backward()
            optimizer.step()
    assert (weight[0, 1] / weight[0, 0]).item() > 0.5  # The tensor's mean gives 0.01.
    # In the output layer, features of similar size share one step size, or workers that rarely see one would outvote
    # the others. One mean per feature gives 1.
    assert ((weight[0, 2] / weight[0, 0]).item() < 0.85) == (layer_count == 1)
    assert weight[1, 0] / weight[0, 0] < 0.1


@pytest.mark.parametrize("layer_class", [nn.Linear, nn.Embedding, nn.EmbeddingBag])
@pytest.mark.parametrize(
    ("second_moment", "scale", "expected_ratio"), [("feature", 0.01, 1e-4), ("feature", 0.7, 1), ("tensor", 0.01, 1)]
)
def test_input_layer_gets_a_second_moment_per_feature_if_one_is_rare(layer_class, second_moment, scale, expected_ratio):
    model = nn.Sequential(layer_class(3, 3), nn.Linear(3, 3))
    weight, feature_axis = model[0].weight, int(layer_class is nn.Linear)
    optimizer = torch.optim.Adam(model.parameters())
    weight.grad = torch.outer(torch.tensor([1, scale, 1]), torch.tensor([1, 0.5, 1])).transpose(0, feature_axis)
    optimizer.step()
    average_second_moments(optimizer, {weight}, 0, feature_axes=find_feature_axes(model, second_moment))
    moments = optimizer.state[weight]["exp_avg_sq"].transpose(0, feature_axis)
    assert (moments[1] / moments[0, 0]).tolist() == pytest.approx([expected_ratio] * 3, rel=1e-3)


def test_hidden_layers_have_no_features():
    mlp = nn.Sequential(nn.LayerNorm(3), nn.Linear(3, 3), nn.Linear(3, 3))
    assert list(map(id, find_feature_axes(mlp, "feature"))) == [id(mlp[1].weight)]
    assert not find_feature_axes(nn.Sequential(nn.Conv1d(3, 3, 1), nn.Linear(3, 3)), "feature")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="ACCURACY-26: one large column makes the others rare")
def test_similar_features_share_a_second_moment_beside_a_large_one():
    weight = nn.Parameter(torch.zeros(2, 3))
    optimizer = torch.optim.Adam([weight])
    weight.grad = torch.tensor([100, 1, 0.7]).repeat(2, 1)
    optimizer.step()
    average_second_moments(optimizer, {weight}, 0, weight)
    second_moment = optimizer.state[weight]["exp_avg_sq"]
    assert second_moment[0, 1] == second_moment[0, 2]
