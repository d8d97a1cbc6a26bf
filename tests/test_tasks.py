import numpy as np
import pytest
import torch

from harness.fashion_files import install_fashion_files
from pullpush.demo.fashion_mnist import DIRECTORY_VARIABLE
from pullpush.demo.stragglers import get_slowdowns
from pullpush.demo.tasks import TASKS, create_task
from pullpush.errors import ConfigError


@pytest.fixture(autouse=True)
def fashion_files(tmp_path, monkeypatch):
    install_fashion_files(tmp_path, monkeypatch)


@pytest.mark.parametrize("name", TASKS)
def test_task_depends_only_on_its_arguments(name):
    first, second, other = (create_task(name, worker_count=64, site_count=4, seed=seed) for seed in (1, 1, 2))
    torch.testing.assert_close(first.get_shard(5), second.get_shard(5), rtol=0, atol=0)
    torch.testing.assert_close(first.create_model().state_dict(), second.create_model().state_dict(), rtol=0, atol=0)
    assert not torch.equal(first.get_shard(5)[0][:16], other.get_shard(5)[0][:16])
    inputs, labels = first.get_shard(5)
    assert len(inputs) == len(labels) == first.shard_sizes[5]
    assert first.create_model()(inputs[:16]).shape == (16, first.class_count)


@pytest.mark.parametrize("name", TASKS)
def test_shards_are_skewed_and_their_union_matches_the_held_out_set(name):
    task = create_task(name, worker_count=64, site_count=4, seed=0)
    counts = np.stack([np.bincount(task.get_shard(index)[1], minlength=task.class_count) for index in range(64)])
    held_out = np.bincount(task.held_out[1], minlength=task.class_count)
    np.testing.assert_allclose(counts.sum(axis=0) / counts.sum(), held_out / held_out.sum(), atol=0.01)
    assert np.median(counts.max(axis=1) / counts.sum(axis=1)) > 0.4
    assert (len(set(task.shard_sizes)) == 1) == (name not in ("mlp", "cnn", "long-tail"))


@pytest.mark.parametrize(("name", "first_holder"), [("minority", 57), ("site-class", 48), ("missing-class", 64)])
def test_only_the_holders_have_the_last_class(name, first_holder):
    task = create_task(name, worker_count=64, site_count=4, seed=0)
    counts = np.array([(task.get_shard(index)[1] == task.class_count - 1).sum() for index in range(64)])
    assert not counts[:first_holder].any()
    assert (counts[first_holder:] > counts.max() / 2).all()


def test_resnet_shards_partition_the_training_set_by_their_class_priors():
    task = create_task("resnet", worker_count=7, site_count=2, seed=0)
    shards = [task.get_shard(index) for index in range(7)]
    assert [len(labels) for _, labels in shards] == task.shard_sizes
    assert len(torch.cat([inputs for inputs, _ in shards]).unique(dim=0)) == sum(task.shard_sizes) == 6400
    priors = [labels.bincount(minlength=10) / len(labels) for _, labels in shards]
    np.testing.assert_allclose(priors, task.class_priors, atol=0.01)


def test_resnet_refuses_more_workers_than_batches():
    with pytest.raises(ConfigError, match="at most 200 workers, got 201"):
        create_task("resnet", worker_count=201, site_count=1, seed=0)


@pytest.mark.parametrize("content", [None, b"<html>"], ids=["missing", "not gzip"])
def test_resnet_without_its_data_set_says_how_to_obtain_it(tmp_path, content):
    path = tmp_path / "t10k-labels-idx1-ubyte.gz"
    path.unlink()
    if content:
        path.write_bytes(content)
    with pytest.raises(ConfigError, match=f"{path.name}.*dataset-fashion-mnist.*{DIRECTORY_VARIABLE}"):
        create_task("resnet", worker_count=4, site_count=1, seed=0)


def test_unknown_task_is_refused_with_the_choices():
    with pytest.raises(ValueError, match=r"unknown task 'mnist'.*long-tail"):
        create_task("mnist", worker_count=4, site_count=1, seed=0)


def test_stragglers_are_persistent_and_random():
    slowdowns = np.stack([get_slowdowns(100, round_number, seed=0) for round_number in range(1, 51)])
    np.testing.assert_allclose(slowdowns.max(axis=1) / np.median(slowdowns, axis=1), 3, rtol=0.05)
    assert np.count_nonzero((slowdowns > 1.4).all(axis=0)) == 10
    assert np.count_nonzero((slowdowns > 1.4).any(axis=0)) > 50
