"""A narrow head with another seed resumes, and a replaced trained one does not."""

import itertools

import numpy as np
import pytest

from pullpush.launcher.local.model_similarity import could_be_sample, is_resampled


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


@pytest.mark.parametrize("shape", [(1, 128), (2, 128), (5, 128), (7, 2048), (2, 16), (10, 4)])
def test_narrow_head_with_another_seed_is_resampled(shape):
    initial = create_head(0, shape)
    assert all(is_resampled(create_head(seed, shape), initial) for seed in range(1, 11))
    assert not is_resampled({"weight": 0.99 * initial["weight"]}, initial)


@pytest.mark.parametrize("class_count", [1, 2, 5, 7])
def test_narrow_heads_that_were_trained_on_other_labels_are_not_resampled(class_count):
    initial, *others = (create_head(seed, (class_count, 128), step_count=50) for seed in range(6))
    assert not any(is_resampled(other, initial) for other in others)


@pytest.mark.parametrize("shape", [(1, 128), (2, 768), (5, 128)])
def test_seeded_head_with_a_normal_initializer_is_a_sample(shape):
    initial, *others = (create_head(seed, shape, "normal")["weight"] for seed in range(12))
    assert all(could_be_sample(initial, *pair) for pair in itertools.pairwise(others))
    assert not could_be_sample(0.25 * initial, *others[:2])
    assert not is_resampled({"weight": 0.99 * initial}, {"weight": initial})
    loaded = 10 * others[2]  # The seed only adds noise to these values.
    assert not could_be_sample(10 * initial, loaded + others[0], loaded + others[1])


def train_multi_label_head(seed, weight_decay):
    generator = np.random.default_rng(seed)
    weight = generator.uniform(-(128**-0.5), 128**-0.5, (4, 128))
    features = generator.standard_normal((256, 128))
    labels = features @ generator.standard_normal((128, 4)) > 0
    for _ in range(200):
        probabilities = 1 / (1 + np.exp(-features @ weight.T))
        weight -= 0.5 * ((probabilities - labels).T @ features / len(features) + weight_decay * weight)
    return {"weight": weight.astype("f")}


@pytest.mark.parametrize("weight_decay", [0, 0.2])
def test_trained_multi_label_heads_are_not_resampled(weight_decay):
    initial, *others = (train_multi_label_head(seed, weight_decay) for seed in range(6))
    assert not any(is_resampled(other, initial) for other in others)
