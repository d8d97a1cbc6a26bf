"""The committed state of one round, and the bit-exact step from a round to the next."""

import functools
from collections.abc import Callable, Mapping, Sequence
from typing import Any

import numpy as np
from blake3 import blake3

from pullpush.algorithm.batch_norm.calibration import rebase_layer
from pullpush.algorithm.codec import SEGMENT_BLOCKS, Encoded, get_encoded_size, list_segments
from pullpush.algorithm.consensus import get_value_range
from pullpush.algorithm.floating_point import use_ieee_arithmetic
from pullpush.algorithm.kernels import BLOCK_SIZE, Bytes, Floats, create_aligned_zeros
from pullpush.algorithm.outer import OUTER_OPTIMIZERS, create_outer_optimizer
from pullpush.algorithm.outer.interface import OuterCoefficients, RebasedLayers
from pullpush.errors import ConfigError, IntegrityError
from pullpush.protocol.batch_norm import list_layers
from pullpush.protocol.channels import CHANNELS, create_channels
from pullpush.protocol.channels.interface import Channel
from pullpush.protocol.layout import DTYPES, MAX_TENSOR_COUNT, Array, Layout, resolve_name
from pullpush.protocol.parameter_bounds import clamp_parameters
from pullpush.protocol.records import Commit, Manifest


@functools.lru_cache(2 * MAX_TENSOR_COUNT)
def format_tensor_line(name: str, dtype: np.dtype[Any], shape: tuple[int, ...]) -> bytes:
    """Returns what precedes a tensor's bytes in the model hash."""
    return f"{name} {dtype.name} {list(shape)}\n".encode()


def _group_hash_inputs(tensors: Mapping[str, Array]) -> list[list[Any]]:
    """Returns views of the model hash's inputs. Short inputs are grouped, since BLAKE3 is faster on long ones."""
    groups: list[list[Any]] = [[]]
    for name in sorted(tensors):
        array = tensors[name]
        groups[-1].append(format_tensor_line(name, array.dtype, array.shape))
        content = np.ascontiguousarray(array).reshape(-1).view(np.uint8).data
        if array.nbytes >= 2**16:
            groups += [[content], []]
        else:
            groups[-1].append(content)
            if len(groups[-1]) >= 128:
                groups.append([])
    return groups


def _hash_groups(groups: list[list[Any]]) -> str:
    digest = blake3()
    for group in groups:
        digest.update(group[0] if len(group) == 1 else b"".join(group))
    return digest.hexdigest()


def compute_model_hash(tensors: Mapping[str, Array]) -> str:
    """BLAKE3 over the tensors in name order: the line `name dtype [shape]`, then the little-endian bytes."""
    return _hash_groups(_group_hash_inputs(tensors))


def _check_method(manifest: Manifest) -> None:
    """Raises ConfigError if the manifest names an outer optimizer or a channel of a later version."""
    unknown = [f"channel {name!r}" for name in manifest.channels if name not in CHANNELS]
    if manifest.outer_optimizer not in OUTER_OPTIMIZERS:
        unknown.append(f"outer optimizer {manifest.outer_optimizer!r}")
    if unknown:
        raise ConfigError(f"the run uses the {unknown[0]}, which this version lacks; upgrade pullpush")


class Slicing:
    """The slices of a run and their sizes: first those of the parameters, then one for each non-empty channel."""

    def __init__(self, manifest: Manifest) -> None:
        _check_method(manifest)
        self.manifest = manifest
        self.layout = Layout(manifest.tensors)
        self.batch_norm_layers = list_layers(manifest.tensors)
        self.block_ranges: list[slice[int, int, None]] = self.layout.split_blocks(manifest.slice_count)
        self.outer_optimizer = create_outer_optimizer(manifest.outer_optimizer)
        self.channels = create_channels(manifest.channels, self.layout)
        self.parameter_indices = range(manifest.slice_count)
        non_empty_names = [name for name, channel in self.channels.items() if channel.size]
        self.channel_names = dict(enumerate(non_empty_names, manifest.slice_count))
        """The channel's name for each slice index of a channel."""
        self.indices = range(manifest.slice_count + len(self.channel_names))
        self.constant_index = manifest.slice_count + len(self.channels)
        """The snapshot part that holds the constants."""

    def get_channel(self, index: int) -> Channel | None:
        """Returns the channel that a slice carries, or None for a slice of the parameters."""
        return self.channels[self.channel_names[index]] if index in self.channel_names else None

    def get_value_count(self, index: int) -> int:
        """Returns the number of values in a slice of the parameters."""
        return (self.block_ranges[index].stop - self.block_ranges[index].start) * BLOCK_SIZE

    def get_payload_size(self, index: int, bits: int) -> int:
        """Returns the encoded size of a slice in bytes. `bits` applies only to the parameters."""
        channel = self.get_channel(index)
        return channel.size if channel else get_encoded_size(self.get_value_count(index), bits)

    def get_aggregate_size(self, index: int) -> int:
        """Returns the size of a slice of a round's aggregate in bytes."""
        return self.get_payload_size(index, self.manifest.download_bits)

    def get_snapshot_size(self) -> int:
        """Returns the bytes of all parts of a snapshot after round 0."""
        float_count = (1 + len(self.outer_optimizer.state_names)) * self.layout.value_count
        return 4 * float_count + sum(channel.size for channel in self.channels.values()) + self.layout.constant_size

    def is_snapshot_smaller(self, round_count: int) -> bool:
        """Returns whether a snapshot has fewer bytes than `round_count` aggregates, for a reader with the constants."""
        aggregate_size = sum(map(self.get_aggregate_size, self.indices))
        return self.get_snapshot_size() - self.layout.constant_size < round_count * aggregate_size

    def order_by_segment(self, index: int, aggregate: Bytes) -> list[Bytes]:
        """Returns views that cover a slice of an aggregate, in the order in which a candidate is sent."""
        if self.get_channel(index):
            return [aggregate]
        encoded = Encoded(aggregate, self.get_value_count(index), self.manifest.download_bits)
        return [view for blocks in list_segments(self.get_value_count(index)) for view in encoded.get_sections(blocks)]

    def get_tensor_range(self, index: int) -> slice:
        """Returns the parameter tensors that a slice overlaps: none for a channel."""
        if self.get_channel(index):
            return slice(0, 0)
        tensors = self.layout.block_tensors[self.block_ranges[index]]
        return slice(int(tensors[0]), int(tensors[-1]) + 1)

    def get_snapshot_round(self, round_number: int) -> int:
        """Returns the newest round with a snapshot that is not after `round_number`."""
        return round_number - round_number % self.manifest.snapshot_interval

    def get_deletion_limit(self, head_round: int) -> int:
        """Returns the round of the second newest snapshot, before which replicas may delete rounds.

        The newest snapshot may not be on a disk yet, and a joining worker may still be loading the previous snapshot.
        """
        return self.get_snapshot_round(max(head_round - self.manifest.snapshot_interval, 0))

    def list_snapshot_parts(self, snapshot_round: int) -> list[tuple[int, int]]:
        """Returns the (round, index) of each part of a snapshot. Constants are stored once, in round 0."""
        constants = [(0, self.constant_index)] if self.layout.constant_size else []
        return [(snapshot_round, index) for index in self.indices] + constants

    def list_stored_parts(self, round_number: int) -> list[int]:
        """Returns the indices of the snapshot parts that are stored with a round: none for most rounds."""
        parts = self.list_snapshot_parts(self.get_snapshot_round(round_number))
        return [index for part_round, index in parts if part_round == round_number]


class ModelState:
    """float32 parameters, the outer optimizer's state, the channels' values and the constants."""

    def __init__(self, slicing: Slicing) -> None:
        self.slicing = slicing
        layout = slicing.layout
        self.parameters = create_aligned_zeros(layout.value_count)
        self.optimizer_state = slicing.outer_optimizer.create_state(layout.value_count)
        self.channel_values = {name: np.zeros(channel.size, np.uint8) for name, channel in slicing.channels.items()}
        self.constants = np.zeros(layout.constant_size, np.uint8)
        self.views = layout.get_views(self.parameters, self.channel_values["buffers"], self.constants)
        declared = {spec.name: DTYPES[spec.dtype] for spec in layout.specs}
        self._conversions = {name: dtype for name, dtype in declared.items() if self.views[name].dtype != dtype}

    @use_ieee_arithmetic()
    def load_tensors(self, tensors: Mapping[str, Array]) -> None:
        """Sets the state to that of round 0 of a run that starts from `tensors`."""
        for array in self.optimizer_state.values():
            if array.any():  # A new state's pages take no memory until they are written.
                array[:] = 0
        for value in self.channel_values.values():
            value[:] = 0
        for name, view in self.views.items():
            view[...] = tensors[resolve_name(name, tensors)]

    @use_ieee_arithmetic()
    def get_tensors(self) -> dict[str, Array]:
        """Returns the model in its declared dtypes. Tensors that need no conversion are views."""
        with np.errstate(over="ignore"):
            return self.views | {name: self.views[name].astype(dtype) for name, dtype in self._conversions.items()}

    @functools.cached_property
    def _hash_inputs(self) -> list[list[Any]]:
        return _group_hash_inputs(self.views)

    def compute_hash(self) -> str:
        """Returns the model hash."""
        return compute_model_hash(self.get_tensors()) if self._conversions else _hash_groups(self._hash_inputs)

    def check_hash(self, commit: Commit) -> None:
        """Raises IntegrityError unless this is the model of `commit`."""
        if (actual := self.compute_hash()) != commit.model_hash:
            raise IntegrityError(f"the model of round {commit.round} has hash {actual}, expected {commit.model_hash}")

    @use_ieee_arithmetic()
    def apply_slice(
        self,
        index: int,
        payload: Bytes,
        coefficients: OuterCoefficients,
        *,
        observe: Callable[[Floats, Floats, slice], None] | None = None,
    ) -> None:
        """Applies one slice of a round's aggregate in place.

        For each segment of parameters, `observe` gets the decoded aggregate, the parent's values and their blocks.
        """
        if coefficients.rebased_layers is not None:
            if self.slicing.channel_names.get(index) == "buffers":
                self._rebase_layers(payload, coefficients.rebased_layers)
            return
        if name := self.slicing.channel_names.get(index):
            self.slicing.channels[name].apply_aggregate(payload, self.channel_values[name], self.channel_values[name])
            return
        first_block = self.slicing.block_ranges[index].start
        value_count = self.slicing.get_value_count(index)
        encoded = Encoded(payload, value_count, self.slicing.manifest.download_bits)
        decoded = create_aligned_zeros(min(value_count, SEGMENT_BLOCKS * BLOCK_SIZE))
        for segment in list_segments(value_count):
            blocks = slice(first_block + segment.start, first_block + segment.stop)
            values = get_value_range(blocks)
            update = decoded[: values.stop - values.start]
            encoded.decode_blocks(segment.start, update)
            model, state = self.parameters[values], self._get_optimizer_views(values)
            if observe:
                observe(update, model, blocks)
            self.slicing.outer_optimizer.apply_step(update, coefficients, model, state, model, state)
        values = get_value_range(self.slicing.block_ranges[index])
        clamp_parameters(self.slicing.layout, coefficients.bounds, self.parameters[values], values.start)

    def apply_aggregate(self, payloads: Sequence[Bytes], coefficients: OuterCoefficients) -> None:
        """Applies every slice of a round's aggregate in place."""
        for index in self.slicing.indices:
            self.apply_slice(index, payloads[index], coefficients)

    def get_snapshot_part(self, snapshot_round: int, index: int) -> list[Bytes]:
        """Returns the views that, concatenated, are one part of a snapshot. Round 0 omits the optimizer's state."""
        if index == self.slicing.constant_index:
            return [self.constants]
        if name := self.slicing.channel_names.get(index):
            return [self.channel_values[name]]
        values = get_value_range(self.slicing.block_ranges[index])
        arrays = [self.parameters, *self.optimizer_state.values()] if snapshot_round else [self.parameters]
        return [array[values].view(np.uint8) for array in arrays]

    def load_snapshot_part(self, snapshot_round: int, index: int, payload: Bytes) -> None:
        """Overwrites one part of the state."""
        views = self.get_snapshot_part(snapshot_round, index)
        if len(payload) != sum(map(len, views)):
            raise IntegrityError(f"part {index} of snapshot {snapshot_round} has the wrong size, {len(payload)} bytes")
        for view, piece in zip(views, np.split(payload, len(views)), strict=True):
            view[:] = piece
        if snapshot_round == 0 and index in self.slicing.parameter_indices:
            for state_view in self._get_optimizer_views(get_value_range(self.slicing.block_ranges[index])).values():
                state_view[:] = 0

    def _rebase_layers(self, buffers: Bytes, rebased_layers: RebasedLayers) -> None:
        """Takes the statistics of `rebased_layers` from `buffers`, and adjusts weight and bias to compensate."""
        for index, epsilon in rebased_layers:
            layer = self.slicing.batch_norm_layers[index]
            assert layer.affine is not None
            specs = layer.mean, layer.variance
            old = np.array([self.views[spec.name] for spec in specs], np.float64)
            for spec in specs:
                self.views[spec.name][:] = self.slicing.layout.get_view(spec, buffers)
            new = np.array([self.views[spec.name] for spec in specs], np.float64)
            rebase_layer(self.views[layer.affine[0].name], self.views[layer.affine[1].name], old, new, epsilon)

    def _get_optimizer_views(self, values: slice) -> dict[str, Floats]:
        return {name: array[values] for name, array in self.optimizer_state.items()}
