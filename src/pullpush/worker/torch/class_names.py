"""Reads the label index of each class name from a loader's dataset.

A shard may lack classes if its remaining classes keep their indices. A worker stops if more than f workers, and at
least half of the workers with that class or index, contradict it. Lists of over 4,096 classes, or with names of over
100 bytes, must be equal.
"""

from collections.abc import Iterable, Iterator, Mapping

from torch.utils.data import DataLoader, Dataset

from pullpush.errors import ConfigError
from pullpush.worker.torch.loader_contents import list_values


def _has_classes(source: object) -> bool:
    return hasattr(source, "class_to_idx") or hasattr(source, "classes")


def _list_datasets(loader: object) -> Iterator[object]:
    """Yields the outermost datasets that name their classes. A wrapper with names of its own may have mapped them."""
    pending, visited_ids = [loader], set()
    for source in pending:
        if id(source) in visited_ids:
            continue
        visited_ids.add(id(source))
        if _has_classes(source):
            yield source
        else:
            pending += [value for value in list_values(source) if isinstance(value, Dataset | DataLoader)]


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
    """Returns the entries of each dataset's `class_to_idx`, or else `classes`.

    Raises ConfigError if two parts of a concatenated dataset give one label index to different classes.
    """
    names_by_label: dict[int, set[str]] = {}
    for dataset in _list_datasets(loader):
        part: dict[int, set[str]] = {}
        for label, name in _read_labels(dataset):
            part.setdefault(label, set()).add(name)
        for label, names in sorted(part.items()):
            if names_by_label.setdefault(label, names) != names:
                raise ConfigError(
                    f"label index {label} is the class {min(names_by_label[label])!a} in one part of the dataset and "
                    f"{min(names)!a} in another; give all parts the same `class_to_idx`, or, if the script maps the "
                    "labels itself, pass the resulting classes as `Worker(..., class_names=...)`"
                )
    return [(label, name) for label, names in names_by_label.items() for name in names]
