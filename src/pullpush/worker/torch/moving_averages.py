"""Makes a script's moving averages of the weights follow the committed models. See journal/moving-averages.md.

A copy is an average if the script declares it, if its class is well known, if the run has stored its key, or once the
script has interpolated it toward its source. The search for copies runs before a process's first two rounds, before the
run's last, and otherwise for 0.2% of the time. It needs a tensor of at least 16 values.
"""

import time
import zlib
from collections import Counter
from collections.abc import Callable, Collection, Iterable
from typing import Any

import torch
from torch import Tensor, nn
from torch.optim.swa_utils import AveragedModel
from torch.utils.weak import WeakIdKeyDictionary

from pullpush.errors import ConfigError
from pullpush.protocol.average_keys import MAX_KEY_COUNT
from pullpush.worker.torch.copy_search import MIN_FOUND_SIZE, Copy, Pair, find_copies, pair_declared_tensors
from pullpush.worker.torch.tensors import get_tensors, is_parameter

Average = nn.Module | Iterable[Tensor] | Callable[[], Any]
"""A copy of a module or of its parameters, or a function that returns one, which may be in NumPy or flat."""

_SEARCH_TIME_FRACTION = 0.002
_SAMPLE_SIZE = 48
_MAX_RELATIVE_ERROR = 1e-3
"""The tolerance for recognizing an average's update, which is an interpolation up to rounding errors."""


class _Trace:
    """Samples of one tensor, at the start of a round or a pause and after each batch."""

    def __init__(self, get_tensor: Callable[[], Tensor]) -> None:
        self._get_tensor = get_tensor
        size = get_tensor().numel()
        count = min(size, _SAMPLE_SIZE)
        self._indices = torch.arange(count, device=get_tensor().device) * size // count
        self._samples: list[Tensor] = []
        self._values = torch.empty(0)

    @property
    def sample_count(self) -> int:
        return len(self._samples)

    def record(self) -> None:
        tensor = self._get_tensor().detach()
        self._samples.append(tensor.take(self._indices.to(tensor.device)))

    def read_values(self) -> Tensor:
        """Returns a row for each sample. It synchronizes with the device."""
        if len(self._values) != len(self._samples):
            samples = [sample.to(self._indices.device) for sample in self._samples]
            self._values = torch.stack(samples).to("cpu", torch.float64)
        return self._values

    def count_changes(self) -> int:
        """Returns the number of values that differ between the first and the last sample."""
        values = self.read_values()
        return int((values[0] != values[-1]).sum())


class _Follower:
    """A copy of some of the model's tensors, which may be a moving average."""

    def __init__(self, pairs: list[Pair], *, is_average: bool, key: int | None = None) -> None:
        self.pairs = pairs
        self.is_average = is_average
        self.key = key
        """Identifies the copy in every process of the script. None if it is declared, or has no name at the start."""
        self.sampled_pairs: list[Pair] = []
        """All trainable pairs until a step has shown which sources change, and then one of those."""
        self._round_start: tuple[Tensor, ...] | None = None
        self._decay: float | None = None
        self._has_started = False

    def add_traces(self, traces: dict[int, _Trace]) -> None:
        """Adds the sampled tensors of the copy and their sources to `traces`, which all followers share."""
        if not (self.sampled_pairs and self.sampled_pairs[0].source.requires_grad):
            pairs = [pair for pair in self.pairs if pair.source.is_floating_point() and pair.source.numel()]
            self.sampled_pairs = [pair for pair in pairs if pair.source.requires_grad] or pairs[-1:]
        for pair in self.sampled_pairs:
            for tensor, get_tensor in (pair.first_tensor, pair.get_copy), (pair.source, pair.source.detach):
                if id(tensor) not in traces:
                    traces[id(tensor)] = _Trace(get_tensor)

    def save_round_start(self) -> None:
        if self._has_started:
            self._round_start = tuple(pair.get_copy().detach().clone() for pair in self.pairs)

    def select_pair(self, traces: dict[int, _Trace], *, is_final: bool = False) -> None:
        """Keeps the sampled pair whose source has changed in most values. Unless `is_final`, waits for a change."""

        def rank_pair(pair: Pair) -> tuple[bool, bool, bool, int]:
            count = traces[id(pair.source)].count_changes()
            return count > 0, _is_large(pair), traces[id(pair.first_tensor)].count_changes() > 0, count

        if len(self.sampled_pairs) > 1:
            pair = max(reversed(self.sampled_pairs), key=rank_pair)
            if is_final or traces[id(pair.source)].count_changes():
                self.sampled_pairs = [pair]

    def recognize_average(self, traces: dict[int, _Trace]) -> None:
        """Tests an undecided copy. One that has turned out to be an average loses any weights of another model."""
        pair = self.sampled_pairs[-1]
        if not self.is_average:
            self._measure_updates(pair, traces)
            first_values = (traces[id(tensor)].read_values()[0] for tensor in (pair.first_tensor, pair.source))
            if self.is_average and not torch.equal(*first_values):
                self._copy_sources()

    def finish_pause(self, traces: dict[int, _Trace], start_traces: dict[int, _Trace]) -> None:
        """Recognizes an average that the script has updated in this pause, while the sources hold the commit.

        Such an update follows the commit already, so it stays unless it began from weights that the run never had.
        """
        for pair in self.sampled_pairs:
            self._measure_updates(pair, traces)
            if self.is_average:
                if _had_replaced_weights(pair, traces[id(pair.first_tensor)], start_traces.get(id(pair.source))):
                    self._copy_sources()
                self._has_started = True
                return

    def measure_decay(self, traces: dict[int, _Trace]) -> None:
        """Measures the fraction of the copy that the script's updates in this round have kept."""
        self.select_pair(traces, is_final=True)
        (pair,) = self.sampled_pairs
        self._decay = self._measure_updates(pair, traces)
        if self._decay is None and self._round_start and not self._has_changed(self._round_start):
            self._round_start = None  # The script has not updated it in this round.
        elif self._decay is None and self._round_start:
            self.sampled_pairs = []  # Another pair may show the next round's decay.

    @torch.no_grad()
    def follow_commit(self) -> None:
        """Moves the average toward the sources, which must hold the committed model.

        The commit replaces it if it is the first, or if the round has changed it by an unknown decay.
        """
        if self._has_started and not self._round_start:
            return
        self._copy_sources()
        if self._round_start and self._decay is not None:
            for pair, start in zip(self.pairs, self._round_start, strict=True):
                if (average := pair.get_copy()).is_floating_point():
                    average.lerp_(start.to(average), self._decay)
        self._round_start, self._decay, self._has_started = None, None, True

    @torch.no_grad()
    def _copy_sources(self) -> None:
        for pair in self.pairs:
            pair.get_copy().copy_(pair.source)

    def _has_changed(self, round_start: tuple[Tensor, ...]) -> bool:
        """Returns whether a parameter's copy differs from `round_start`. Any forward pass may change a buffer."""
        return any(
            is_parameter(pair.source) and not torch.equal(pair.get_copy(), start.to(pair.get_copy()))
            for pair, start in zip(self.pairs, round_start, strict=True)
        )

    def _measure_updates(self, pair: Pair, traces: dict[int, _Trace]) -> float | None:
        """Returns the decay of the copy of `pair`, or None if its samples do not show one. Updates `is_average`."""
        averages = traces[id(pair.first_tensor)].read_values()
        if torch.equal(averages[0], averages[-1]):
            return None
        sources = traces[id(pair.source)].read_values()
        changes = averages.diff(dim=0)
        # A loop updates its average after the optimizer's step, or before it as in MoCo.
        paths = torch.stack([sources[1:], sources[:-1]]) - averages[:-1]
        fractions = (paths * changes).sum(2) / paths.square().sum(2)
        errors, choices = (fractions[..., None] * paths - changes).norm(dim=2).nan_to_num(torch.inf).min(0)
        fractions = fractions.gather(0, choices[None])[0]
        rounding_errors = torch.finfo(pair.first_tensor.dtype).eps * averages[1:].norm(dim=1)
        sizes = changes.norm(dim=1)
        is_interpolation = errors <= _MAX_RELATIVE_ERROR * sizes + rounding_errors
        is_partial = (fractions > 0) & (fractions < 1 - _MAX_RELATIVE_ERROR)  # A snapshot moves the whole way.
        if _is_large(pair):
            self.is_average |= bool((is_interpolation & is_partial & (sizes > 4 * rounding_errors)).any())
        decay = float((1 - fractions[fractions.isfinite()]).prod())
        return max(decay, 0.0) if decay < 1 else None


class MovingAverages:
    """Replaces a round's updates of an average, which follow the local steps, by one update toward the commit.

    `declared` has averages and their sources. Copies of any module of the model are found without a declaration.
    """

    def __init__(self, model: nn.Module, declared: Iterable[tuple[Average, nn.Module]]) -> None:
        self.stored_keys: Collection[int] = ()
        """The results of `list_keys` in earlier processes, which the run has stored. Set it before the first round."""
        self._model = model
        self._followers: list[_Follower] = []
        self._first_keys: set[int | None] = set()
        self._keys = WeakIdKeyDictionary()
        """For the first tensor of each copy of the first search: its key for each source's id."""
        self._traces: dict[int, _Trace] = {}
        self._pause_traces: dict[int, _Trace] = {}
        self._start_traces: dict[int, _Trace] = {}
        """For each source of the first search: samples of the script's weights, and of the process's first commit."""
        self._batch_count = 0
        self._call_count = 0
        self._next_search_at = 0.0
        self.search_seconds = 0.0
        """The duration of the newest search for copies. The run's last round begins with one."""
        model_ids = set(map(id, model.parameters()))
        wrapped = [
            tensor for part in model.modules() if isinstance(part, AveragedModel) for tensor in part.parameters()
        ]
        self.inner_tensors: list[Tensor] = [tensor for tensor in wrapped if not tensor.requires_grad]
        """The parameters of the averages that are a part of the model, which the run synchronizes as buffers."""
        for average, source in declared:
            pairs = pair_declared_tensors(average, source)
            if any(id(tensor) not in model_ids for tensor in source.parameters()):
                raise ConfigError(f"moving_averages: the source {type(source).__name__} is not a part of the model")
            if inner_tensors := [pair.first_tensor for pair in pairs if id(pair.first_tensor) in model_ids]:
                self.inner_tensors += inner_tensors
            else:
                self._followers.append(_Follower(pairs, is_average=True))

    @property
    def has_averages(self) -> bool:
        """Whether any copy is known to be an average, so that `follow_commit` must be called."""
        return any(follower.is_average for follower in self._followers)

    def list_keys(self) -> tuple[int, ...]:
        """Returns the keys of the undeclared averages, which the run stores for later processes."""
        keys = {follower.key for follower in self._followers if follower.is_average and follower.key is not None}
        return tuple(sorted(keys)[:MAX_KEY_COUNT])

    def find_copies(self, *, is_last_round: bool = False) -> None:
        """Call between rounds, and first while the model holds the script's weights. It searches only now and then."""
        started_at = time.monotonic()
        self._call_count += 1
        if self._call_count > 2 and started_at < self._next_search_at and not is_last_round:
            return
        self._pause_traces = {}
        self._followers = [follower for follower in self._followers if follower.is_average]
        known_pairs = [pair for follower in self._followers for pair in follower.pairs]
        # `first_tensor` is the key of a pair's trace, so no other follower may have it after the script replaced it.
        followed = [tensor for pair in known_pairs for tensor in (pair.first_tensor, pair.get_copy())]
        names = {id(tensor): name for name, tensor in get_tensors(self._model).items()}
        copies = find_copies(self._model, followed)
        self._followers += [self._create_follower(copy, names) for copy in _name_single_copies(copies)]
        if self._call_count == 1:
            sources = {id(pair.source): pair.source for follower in self._followers for pair in follower.pairs}
            self._start_traces = {key: _Trace(source.detach) for key, source in sources.items() if source.requires_grad}
            self._record_start(0)
        self.search_seconds = time.monotonic() - started_at
        self._next_search_at = started_at + self.search_seconds / _SEARCH_TIME_FRACTION

    def begin_pause(self) -> None:
        """Call when the model has got the committed model, toward which the script may update a copy between epochs."""
        self._record_start(1)
        self._pause_traces = {}
        for follower in self._list_undecided():
            follower.add_traces(self._pause_traces)
        for trace in self._pause_traces.values():
            trace.record()

    def finish_pause(self) -> None:
        """Call before the model leaves the committed model. Does nothing outside a pause."""
        traces, self._pause_traces = self._pause_traces, {}
        for trace in traces.values():
            trace.record()
        for follower in self._list_undecided() if traces else ():
            follower.finish_pause(traces, self._start_traces)

    def begin_round(self) -> None:
        """Call when the model holds the round's start."""
        self._record_start(1)
        self._traces, self._batch_count = {}, 0
        for follower in self._followers:
            follower.add_traces(self._traces)
            follower.save_round_start()
        for trace in self._traces.values():
            trace.record()

    def record_batch(self) -> None:
        """Call after each batch.

        After batches 1, 2, 4 and so on, it synchronizes with the device while a follower samples several pairs, or
        while a copy is undecided in the process's first round.
        """
        for trace in self._traces.values():
            trace.record()
        self._batch_count += 1
        if self._batch_count.bit_count() > 1:
            return
        for follower in self._followers:
            follower.select_pair(self._traces)
            if self._call_count == 1 and len(follower.sampled_pairs) == 1:  # The loss may use it, as a teacher.
                follower.recognize_average(self._traces)
        pairs = [pair for follower in self._followers for pair in follower.sampled_pairs]
        self._traces = {id(part): self._traces[id(part)] for pair in pairs for part in (pair.first_tensor, pair.source)}

    def finish_round(self) -> None:
        """Call after the round's last batch."""
        for follower in self._followers:
            follower.measure_decay(self._traces)

    def follow_commit(self) -> None:
        """Call when the model holds a committed model."""
        for follower in self._followers:
            if follower.is_average:
                follower.follow_commit()

    def _record_start(self, sample_index: int) -> None:
        for trace in self._start_traces.values():
            if trace.sample_count == sample_index:
                trace.record()

    def _list_undecided(self) -> list[_Follower]:
        return [follower for follower in self._followers if not follower.is_average]

    def _create_follower(self, copy: Copy, source_names: dict[int, str]) -> _Follower:
        """Only the first search assigns keys, since it runs at the same line of the script in every process."""
        first = copy.pairs[0]
        key = zlib.crc32(f"{copy.name} {source_names.get(id(first.source))}".encode()) if copy.name else None
        if self._call_count > 1:
            # The copy may have a further name by now, or its variable may hold other tensors.
            key = self._keys.get(first.first_tensor, {}).get(id(first.source), key)
            return _Follower(copy.pairs, is_average=False, key=key if key in self._first_keys else None)
        self._keys.setdefault(first.first_tensor, {})[id(first.source)] = key
        self._first_keys.add(key)
        # An instance with other weights belongs to another model, as in a sweep.
        is_own = copy.has_average_class and all(map(_has_equal_values, copy.pairs))
        return _Follower(copy.pairs, is_average=is_own or key in self.stored_keys, key=key)


def _name_single_copies(copies: list[Copy]) -> list[Copy]:
    """Names each copy that no listed variable holds, if it is the only such copy of its source."""
    counts = Counter(id(copy.pairs[0].source) for copy in copies if not copy.name)
    is_single = [not copy.name and counts[id(copy.pairs[0].source)] == 1 for copy in copies]
    return [copy._replace(name="unnamed") if flag else copy for copy, flag in zip(copies, is_single, strict=True)]


def _has_equal_values(pair: Pair) -> bool:
    return not is_parameter(pair.source) or torch.equal(pair.first_tensor, pair.source.to(pair.first_tensor))


def _had_replaced_weights(pair: Pair, copy_trace: _Trace, start_trace: _Trace | None) -> bool:
    """Returns whether the copy's first sample has the script's initial weights, and the process began with others."""
    if start_trace is None or not start_trace.count_changes():
        return False
    initial_values = start_trace.read_values()[0].to(pair.first_tensor.dtype).double()
    return bool(initial_values.any()) and torch.equal(copy_trace.read_values()[0], initial_values)


def _is_large(pair: Pair) -> bool:
    return pair.source.numel() >= MIN_FOUND_SIZE
