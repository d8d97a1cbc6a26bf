"""Shards that number their classes differently must not train one model."""

import pytest
import torch
from torch.utils.data import ConcatDataset, DataLoader, Dataset, StackDataset, Subset, TensorDataset

from harness.torch_training import create_classifier, create_samples, run_workers, start_cluster, take_step
from pullpush import ConfigError, Worker
from pullpush.worker.torch.class_names import find_class_labels

NAMES = ["ant", "bee", "cat", "dog"]


def create_dataset(**attributes):
    dataset = TensorDataset(*create_samples(0, 32))
    vars(dataset).update(attributes)
    return dataset


def train_fleet(directory, class_lists, quorum, stated_names=None):
    """Returns each worker's error, or None."""

    def train_worker(index):
        model = create_classifier()
        optimizer = torch.optim.SGD(model.parameters(), 0.01)
        loader = DataLoader(create_dataset(classes=class_lists[index]), 16)
        try:
            with Worker(model, optimizer, cluster.config.path, index=index, class_names=stated_names) as worker:
                for batch in worker.iterate(loader):
                    take_step(model, optimizer, batch)
        except ConfigError as error:
            return str(error)

    options = {"worker_count": len(class_lists), "quorum": quorum, "rounds": 4, "local_steps": 2}
    with start_cluster(directory, create_classifier(), deadline_seconds=600, **options) as cluster:
        return run_workers(train_worker, len(class_lists))


def test_worker_that_lacks_a_class_directory_stops_and_the_others_finish(tmp_path):
    *errors, error = train_fleet(tmp_path, [NAMES, NAMES, NAMES, ["ant", "cat", "dog"]], quorum=3)
    assert errors == [None] * 3
    assert "worker 3" in error
    assert "label index 1 is the class 'cat'" in error


def test_all_workers_stop_if_each_lacks_another_class(tmp_path):
    errors = train_fleet(tmp_path, [NAMES[1:], NAMES[:1] + NAMES[2:]], quorum=2)
    assert ["label index 0" in error for error in errors] == [True, True]


def test_stated_names_replace_those_of_the_dataset(tmp_path):
    assert train_fleet(tmp_path, [NAMES, NAMES[1:]], quorum=2, stated_names=NAMES) == [None, None]


def test_labels_are_found_through_loaders_subsets_and_concatenations():
    parts = [create_dataset(classes=["x"], class_to_idx={"cat": 2}), Subset(create_dataset(classes=["ant"]), [0])]
    assert sorted(find_class_labels(DataLoader(ConcatDataset(parts)))) == [(0, "ant"), (2, "cat")]


@pytest.mark.parametrize("attributes", [{}, {"classes": 4}, {"classes": torch.tensor(4)}])
def test_dataset_without_class_names_has_no_labels(attributes):
    assert find_class_labels(DataLoader(create_dataset(**attributes))) == []


def test_label_indices_may_be_text_but_must_be_numbers():
    assert find_class_labels(create_dataset(class_to_idx={"bee": "1"})) == [(1, "bee")]
    with pytest.raises(ConfigError, match="`class_to_idx` has a value that is no label index"):
        find_class_labels(create_dataset(class_to_idx={"bee": [1, 2]}))


def test_parts_that_number_their_classes_differently_are_refused():
    parts = [create_dataset(classes=NAMES), create_dataset(classes=NAMES[1:])]
    with pytest.raises(ConfigError, match="label index 0 is the class 'ant' in one part of the dataset and 'bee'"):
        find_class_labels(DataLoader(ConcatDataset(parts)))


def test_names_are_found_behind_any_wrapper_that_has_none():
    """WRONG-1063"""
    wrapper = Dataset()
    wrapper.parent, wrapper.parts = wrapper, {"train": Subset(create_dataset(classes=NAMES), [0])}
    assert find_class_labels(DataLoader(wrapper)) == list(enumerate(NAMES))
    assert find_class_labels(StackDataset(create_dataset(), create_dataset(classes=NAMES))) == list(enumerate(NAMES))
    wrapper.classes = ["animal"]
    assert find_class_labels(DataLoader(wrapper)) == [(0, "animal")]


def test_auxiliary_dataset_with_other_names_is_not_refused():
    """OTHER-1153"""
    wrapper = Dataset()
    wrapper.dataset, wrapper.backgrounds = create_dataset(classes=NAMES), create_dataset(classes=["fractal"])
    assert find_class_labels(DataLoader(wrapper)) == []
