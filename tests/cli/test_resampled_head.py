"""A narrow head with another seed resumes, and a replaced trained one does not."""

import numpy as np
import pytest

from pullpush.launcher.local.model_similarity import is_resampled


def create_head(seed, shape, initializer="uniform", step_count=0):
    generator = np.random.default_rng(seed)
    bound = shape[1] ** -0.5
    weight = generator.uniform(-bound, bound, shape) if initializer == "uniform" else generator.normal(0, 0.02, shape)
    features = generator.standard_normal((256, shape[1]))
    scores = features @ generator.standard_normal(shape).T
    labels = scores > 0 if shape[0] == 1 else scores == scores.max(1, keepdims=True)
    for _ in range(step_count):
        odds = np.exp(features @ weight.T)
        probabilities = odds / (odds.sum(1, keepdims=True) + (shape[0] == 1))
        weight -= 0.5 * (probabilities - labels).T @ features / len(features)
    return {"weight": weight.astype("f"), "bias": generator.uniform(-bound, bound, shape[0]).astype("f")}


@pytest.mark.parametrize(
    ("shape", "initializer"),
    [
        *((shape, "uniform") for shape in [(1, 128), (2, 128), (5, 128), (7, 2048), (2, 16), (10, 4)]),
        *((shape, "normal") for shape in [(2, 768), (5, 128)]),
    ],
)
def test_narrow_head_with_another_seed_is_resampled(shape, initializer):
    initial = create_head(0, shape, initializer)
    assert all(is_resampled(create_head(seed, shape, initializer), initial) for seed in range(1, 11))
    assert not is_resampled({"weight": 0.99 * initial["weight"]}, initial)


@pytest.mark.parametrize("class_count", [1, 2, 5, 7])
def test_narrow_heads_that_were_trained_on_other_labels_are_not_resampled(class_count):
    initial, *others = (create_head(seed, (class_count, 128), step_count=50) for seed in range(6))
    assert not any(is_resampled(other, initial) for other in others)


@pytest.mark.xfail(strict=True, reason="HANG-93: one row of normal values cannot be told from a trained row")
def test_single_row_with_a_normal_initializer_is_resampled():
    assert is_resampled(create_head(1, (1, 128), "normal"), create_head(0, (1, 128), "normal"))


def train_multi_label_head(seed, weight_decay):
    generator = np.random.default_rng(seed)
    weight = generator.uniform(-(128**-0.5), 128**-0.5, (4, 128))
    features = generator.standard_normal((256, 128))
    labels = features @ generator.standard_normal((128, 4)) > 0
    for _ in range(200):
        probabilities = 1 / (1 + np.exp(-features @ weight.T))
        weight -= 0.5 * ((probabilities - labels).T @ features / len(features) + weight_decay * weight)
    return {"weight": weight.astype("f")}


SMALL_WEIGHTS = pytest.mark.xfail(strict=True, reason="WRONG-76: these weights are distributed like initial ones")


@pytest.mark.parametrize("weight_decay", [0, pytest.param(0.2, marks=SMALL_WEIGHTS)])
def test_trained_multi_label_heads_are_not_resampled(weight_decay):
    initial, *others = (train_multi_label_head(seed, weight_decay) for seed in range(6))
    assert not any(is_resampled(other, initial) for other in others)
