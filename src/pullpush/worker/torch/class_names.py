"""Reads the label index of each class name from a loader's dataset.

A shard may lack classes if its remaining classes keep their indices. A worker stops if more than f workers, and at
least half of the workers with that class or index, contradict it. Lists of over 4,096 classes, or with names of over
100 bytes, must be equal.
"""

from collections.abc import Iterable, Iterator, Mapping

from torch.utils.data import ChainDataset, ConcatDataset, DataLoader, Dataset

from pullpush.errors import ConfigError
from pullpush.worker.torch.loader_contents import list_values


def _read_labels(dataset: object) -> Iterator[tuple[int, str]]:
    class_to_idx = getattr(dataset, "class_to_idx", None)
    classes = getattr(dataset, "classes", None)
    if isinstance(class_to_idx, Mapping):
        try:
            yield from ((int(label), str(name)) for name, label in class_to_idx.items())
        except (TypeError, ValueError) as error:
            raise ConfigError(
                f"the dataset's `class_to_idx` has a value that is no label index ({error}); pass the class of each "
                "label index as `Worker(..., class_names=...)`"
            ) from None
    elif isinstance(classes, Mapping):
        return  # Its keys may be names or indices.
    elif isinstance(classes, Iterable) and getattr(classes, "ndim", 1) > 0:  # A scalar is the number of classes.
        yield from enumerate(map(str, classes))


def find_class_labels(loader: object) -> list[tuple[int, str]]:
    """Returns the entries of `class_to_idx`, or else `classes`, of the outermost datasets that have either.

    Raises ConfigError if two parts of a concatenated dataset give one label index to different classes.
    """
    return [(label, name) for label, names in _collect_names(loader, set()).items() for name in names]


def _collect_names(source: object, visited_ids: set[int]) -> dict[int, set[str]]:
    names_by_label: dict[int, set[str]] = {}
    if id(source) in visited_ids:
        return names_by_label
    visited_ids.add(id(source))
    if hasattr(source, "class_to_idx") or hasattr(source, "classes"):
        for label, name in _read_labels(source):
            names_by_label.setdefault(label, set()).add(name)
        return names_by_label
    for part in (value for value in list_values(source) if isinstance(value, Dataset | DataLoader)):
        for label, names in sorted(_collect_names(part, visited_ids).items()):
            if names_by_label.setdefault(label, names) == names:
                continue
            if not isinstance(source, ConcatDataset | ChainDataset):
                return {}  # One of the datasets is auxiliary, such as backgrounds, and nothing says which.
            raise ConfigError(
                f"label index {label} is the class {min(names_by_label[label])!a} in one part of the dataset and "
                f"{min(names)!a} in another; give all parts the same `class_to_idx`, or, if the script maps the "
                "labels itself, pass the resulting classes as `Worker(..., class_names=...)`"
            )
    return names_by_label
