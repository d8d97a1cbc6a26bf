"""Makes a script's moving averages of the weights follow the committed models. See journal/moving-averages.md."""

import itertools
from collections.abc import Iterable
from typing import Any

import torch
from torch import Tensor, nn
from torch.optim import Optimizer
from torch.optim.swa_utils import AveragedModel

from pullpush.errors import ConfigError
from pullpush.worker.torch.instances import find_instances
from pullpush.worker.torch.tensors import get_tensors

Average = nn.Module | Iterable[Tensor]
"""A copy of a module, or of its parameters."""

_SAMPLE_SIZE = 48
_MAX_RELATIVE_ERROR = 1e-3
"""An update of an average is an interpolation, exact but for rounding."""


class _Follower:
    """A copy of some of the model's tensors. It is a moving average once the script has interpolated it toward them."""

    def __init__(self, pairs: list[tuple[Tensor, Tensor]], *, is_average: bool) -> None:
        self.pairs = pairs
        """Each tensor of the copy, and its source."""
        self.is_average = is_average
        self._round_start: list[Tensor] | None = None
        self._decay = 1.0
        self._has_started = False
        self._samples: list[Tensor] = []

    def begin_round(self) -> None:
        # The last large tensor has dense gradients, unlike an embedding.
        self._sampled_pair = max(
            reversed(self.pairs), key=lambda pair: (pair[1].requires_grad, min(pair[1].numel(), _SAMPLE_SIZE))
        )
        size = self._sampled_pair[1].numel()
        count = min(size, _SAMPLE_SIZE)
        self._indices = [(torch.arange(count) * size // count).to(tensor.device) for tensor in self._sampled_pair]
        self._samples = []
        self.record_batch()
        if self._has_started:
            self._round_start = [average.detach().clone() for average, _ in self.pairs]

    def record_batch(self) -> None:
        self._samples += map(Tensor.take, map(Tensor.detach, self._sampled_pair), self._indices)

    def measure_decay(self) -> None:
        """Finds the part of the copy that the script's updates in this round have kept."""
        averages, sources = (torch.stack(self._samples[index::2]).to("cpu", torch.float64) for index in range(2))
        changes = averages.diff(dim=0)
        # A loop updates its average after the optimizer's step, or before it as in MoCo.
        paths = torch.stack([sources[1:], sources[:-1]]) - averages[:-1]
        fractions = (paths * changes).sum(2) / paths.square().sum(2)
        errors, choices = (fractions[..., None] * paths - changes).norm(dim=2).nan_to_num(torch.inf).min(0)
        fractions = fractions.gather(0, choices[None])[0]
        rounding_errors = torch.finfo(self._sampled_pair[0].dtype).eps * averages[1:].norm(dim=1)
        sizes = changes.norm(dim=1)
        is_interpolation = errors <= _MAX_RELATIVE_ERROR * sizes + rounding_errors
        is_partial = (fractions > 0) & (fractions < 1 - _MAX_RELATIVE_ERROR)  # A snapshot moves the whole way.
        self.is_average |= bool((is_interpolation & is_partial & (sizes > 4 * rounding_errors)).any())
        self._samples = []
        self._decay = float((1 - fractions[fractions.isfinite()]).prod().clamp(0, 1))

    @torch.no_grad()
    def follow_commit(self) -> None:
        """The sources must hold the committed model. The first commit replaces whatever this process started with."""
        if self._has_started and not self._round_start:
            return
        for index, (average, source) in enumerate(self.pairs):
            average.copy_(source)
            if self._round_start and average.is_floating_point():
                average.lerp_(self._round_start[index].to(average), self._decay)
        self._round_start, self._has_started = None, True


class MovingAverages:
    """Replaces each round's updates of an average, which follow this worker's steps, by one toward the commit.

    `declared` has averages and their sources. Copies of the model or of one of its children are found without that.
    """

    def __init__(self, model: nn.Module, declared: Iterable[tuple[Average, nn.Module]]) -> None:
        self._model = model
        self._followers: list[_Follower] = []
        model_ids = set(map(id, model.parameters()))
        wrapped = [
            tensor for part in model.modules() if isinstance(part, AveragedModel) for tensor in part.parameters()
        ]
        self.inner_tensors: list[Tensor] = [tensor for tensor in wrapped if not tensor.requires_grad]
        """The parameters of the averages that are a part of the model, which the run synchronizes as buffers."""
        for average, source in declared:
            pairs = _pair_declared_tensors(average, source)
            if any(id(tensor) not in model_ids for tensor in source.parameters()):
                raise ConfigError(f"moving_averages: the source {type(source).__name__} is not a part of the model")
            if inner_tensors := [tensor for tensor, _ in pairs if id(tensor) in model_ids]:
                self.inner_tensors += inner_tensors
            else:
                self._followers.append(_Follower(pairs, is_average=True))

    @property
    def has_averages(self) -> bool:
        """Whether `follow_commit` has anything to do."""
        return any(follower.is_average for follower in self._followers)

    def find_copies(self) -> None:
        """Call between rounds. Searches the process for the script's copies, which takes about as long as `gc`."""
        self._followers = [follower for follower in self._followers if follower.is_average]
        model, *children = (getattr(part, "_orig_mod", part) for part in (self._model, *self._model.children()))
        children = [child for child in children if any(tensor.requires_grad for tensor in child.parameters())]
        modules: list[Any] = find_instances(Optimizer, *map(type, (model, *children)))
        # A second network of the same architecture is no copy.
        groups = [
            group for part in modules if isinstance(part, Optimizer) for group in vars(part).get("param_groups", [])
        ]
        trained_ids = {id(tensor) for group in groups for tensor in group["params"] if tensor.requires_grad}
        # Among children of equal shapes, only the script's updates show which one is a copy's source.
        for sources in [model], children:
            known_ids = trained_ids | set(map(id, model.parameters()))
            known_ids |= {id(tensor) for follower in self._followers for tensor, _ in follower.pairs}
            for source, copy in itertools.product(sources, modules):
                if type(copy) is type(source) and set(map(id, copy.parameters())) - known_ids:
                    pairs = _pair_tensors(copy, source)
                    self._followers += [_Follower(pairs, is_average=False)] if pairs else []

    def begin_round(self) -> None:
        """Call when the model holds the round's start."""
        for follower in self._followers:
            follower.begin_round()

    def record_batch(self) -> None:
        """Call after each batch. It does not wait for the device."""
        for follower in self._followers:
            follower.record_batch()

    def finish_round(self) -> None:
        """Call after the round's last batch."""
        for follower in self._followers:
            follower.measure_decay()

    def follow_commit(self) -> None:
        """Call when the model holds a committed model."""
        for follower in self._followers:
            if follower.is_average:
                follower.follow_commit()


def _pair_tensors(copy: nn.Module, source: nn.Module) -> list[tuple[Tensor, Tensor]]:
    """Returns nothing unless the names and shapes are equal. Shared tensors are left out."""
    copies, sources = get_tensors(copy), get_tensors(source)
    if list(copies) != list(sources) or any(
        not isinstance(tensor, Tensor)
        or nn.parameter.is_lazy(tensor)
        or tensor.is_meta
        or tensor.shape != sources[name].shape
        for name, tensor in copies.items()
    ):
        return []
    pairs = {id(tensor): (tensor, sources[name]) for name, tensor in copies.items() if tensor is not sources[name]}
    return list(pairs.values())


def _pair_declared_tensors(average: Average, source: nn.Module) -> list[tuple[Tensor, Tensor]]:
    if isinstance(average, nn.Module):
        # torch's AveragedModel and timm's ModelEmaV3 hold the copy in `module`.
        pairs = _pair_tensors(average, source) or _pair_tensors(getattr(average, "module", average), source)
    else:
        tensors, parameters = list(average), list(source.parameters())
        is_match = [tensor.shape for tensor in tensors] == [parameter.shape for parameter in parameters]
        pairs = list(zip(tensors, parameters, strict=True)) if is_match else []
    if not pairs:
        raise ConfigError(
            f"moving_averages: the {type(average).__name__} does not have the names and shapes of its source "
            f"{type(source).__name__}"
        )
    return pairs
