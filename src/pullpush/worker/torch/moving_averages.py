"""Modules that follow a part of the model, such as an EMA of its weights. See journal/pytorch-module-contents.md."""

from collections.abc import Mapping

import torch
from torch import Tensor, nn

from pullpush.errors import ConfigError
from pullpush.worker.torch.ranks import unwrap_model
from pullpush.worker.torch.tensors import TensorsByName, get_tensors


class MovingAverages:
    """An average is local, and starts from the committed source. If it is in the model, the run ties it to that."""

    def __init__(self, model: nn.Module, sources: Mapping[nn.Module, nn.Module]) -> None:
        self._model = model
        self._sources = {_unwrap_average(average): unwrap_model(source) for average, source in sources.items()}
        modules = set(model.modules())
        self._inner_averages = [average for average in self._sources if average in modules]
        for average, source in self._sources.items():
            if getattr(source, "_orig_mod", source) not in modules or average in set(source.modules()):
                raise ConfigError(
                    f"moving_averages: the source {type(source).__name__} must be the model or a part of it, and must "
                    "not contain its average"
                )
            _check_match(average, source, compare_dtypes=average in modules)

    def get_run_tensors(self) -> dict[str, Tensor]:
        """Returns the model's tensors as the run stores them: an average's names come last, and have its source's."""
        tensors = get_tensors(self._model)
        sources = {id(average): source for average, source in self._list_pairs(self._inner_averages)}
        tied = {name: sources[id(tensor)] for name, tensor in tensors.items() if id(tensor) in sources}
        return TensorsByName({name: tensor for name, tensor in tensors.items() if name not in tied} | tied)

    def get_trained_module(self) -> nn.Module:
        """Returns a module with the model's layers and tensors, except those of the averages."""
        return _exclude_modules(self._model, set(self._inner_averages))

    @torch.no_grad()
    def copy_sources(self, *, include_outer: bool) -> None:
        """Sets the averages inside the model, and optionally those beside it, to their sources."""
        for average, source in self._list_pairs(list(self._sources) if include_outer else self._inner_averages):
            if average.shape != source.shape:  # a buffer that has taken the run's shape
                average.resize_(source.shape)
            average.copy_(source)

    def _list_pairs(self, averages: list[nn.Module]) -> list[tuple[Tensor, Tensor]]:
        pairs = []
        for average in averages:
            sources = get_tensors(self._sources[average])
            pairs += [(tensor, sources[name]) for name, tensor in get_tensors(average).items()]
        return [(average, source) for average, source in pairs if average is not source]


def _unwrap_average(average: nn.Module) -> nn.Module:
    """torch's AveragedModel and timm's ModelEmaV3 have the copy, of a DDP wrapper or not, as their only child."""
    if not isinstance(average, nn.Module):
        raise ConfigError(
            f"moving_averages: {type(average).__name__} is not a torch.nn.Module; pass the module that it updates, "
            "such as the attribute `ema` of timm's ModelEma"
        )
    children = dict(average.named_children())
    return unwrap_model(children["module"]) if list(children) == ["module"] else average


def _check_match(average: nn.Module, source: nn.Module, *, compare_dtypes: bool) -> None:
    def describe_entries(module: nn.Module) -> dict[str, str]:
        tensors = get_tensors(module).items()
        return {name: f"{tensor.dtype if compare_dtypes else 'shape'} {list(tensor.shape)}" for name, tensor in tensors}

    actual = describe_entries(average)
    expected = describe_entries(source)
    for name in expected | actual:
        if actual.get(name) != expected.get(name):
            raise ConfigError(
                f"moving_averages: {name!r} is {actual.get(name, 'missing')} in the average, but "
                f"{expected.get(name, 'missing')} in its source"
            )


def _exclude_modules(module: nn.Module, excluded: set[nn.Module]) -> nn.Module:
    if excluded.isdisjoint(module.modules()):
        return module
    container = nn.Module()
    container._parameters = module._parameters
    container._buffers = module._buffers
    for name, child in module.named_children():
        if child not in excluded:
            container._modules[name] = _exclude_modules(child, excluded)
    return container
