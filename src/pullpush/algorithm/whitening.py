"""A linear map under which honest updates vary about equally in every direction, and its estimate from a few uploads.

The filter limits a bias by its norm. In plain coordinates, the few directions in which honest updates vary most would
set that limit, and attackers would use it in the directions in which nothing resists. See journal/whitening.md.
"""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from typing import NamedTuple, Self

import numpy as np

from pullpush.algorithm.codec import Encoded
from pullpush.algorithm.kernels import BLOCK_SIZE, Bytes, Doubles, Floats
from pullpush.algorithm.tiles import Tile

RANK = 32
"""The directions per side of a matrix that have a gain of their own."""
LEFT_FLOOR = 0.3
"""Added to the variance of a direction of the outputs, as a multiple of the mean variance. A lower one magnifies the
direction of a rare class."""
RIGHT_FLOOR = 0.3
"""The same for the inputs. Lower values gained nothing."""
TENSOR_FLOOR = 0.05
"""The same for a tensor's variance per value, as a multiple of the slice's."""
_POWER_ITERATION_COUNT = 2
_CAP_PASS_COUNT = 4
"""One pass leaves a direction that attackers have mixed with one of high honest variance."""
_MAX_SCALE = float(np.finfo(np.float16).max)
"""A tile that changes in one direction only would exceed it, and its encoded scale would make every sketch NaN."""
_TINY = 1e-30


class Side(NamedTuple):
    """A symmetric matrix that multiplies each column of the orthonormal `basis` by its gain, and the rest by 1."""

    basis: Floats
    gains: Floats

    def multiply_rows(self, rows: Floats, exponent: int = 1) -> Floats:
        """Returns `rows` times this matrix to the power `exponent`."""
        product: Floats = rows + ((rows @ self.basis) * (np.power(self.gains, exponent) - 1)) @ self.basis.T
        return product


class Factors(NamedTuple):
    """Whitens a tile D as `scale * left @ D @ right`."""

    scale: float
    left: Side
    right: Side

    def transform_matrices(self, matrices: Floats, exponent: int = 1) -> Floats:
        """Whitens `matrices[..., row, column]`, or undoes that if `exponent` is -1."""
        transposed = self.right.multiply_rows(matrices, exponent).swapaxes(-1, -2)
        return np.float32(self.scale**exponent) * self.left.multiply_rows(transposed, exponent).swapaxes(-1, -2)


def _get_rank(tile: Tile, size: int) -> int:
    return min(size, RANK) if tile.is_matrix else 0


@dataclass(frozen=True)
class Whitening:
    """The factors of each tile of a slice. They preserve the mean squared norm of honest updates."""

    factors: list[Factors]

    def encode(self) -> bytes:
        """Returns all values as float16."""
        arrays = [array for factors in self.factors for array in (factors.scale, *factors.left, *factors.right)]
        return np.concatenate(arrays, axis=None).astype(np.float16).tobytes()

    @classmethod
    def decode(cls, encoded: bytes, tiles: Sequence[Tile]) -> Self:
        """Reverses `encode`."""
        values = np.frombuffer(encoded, np.float16).astype(np.float32)
        factors = []
        for tile in tiles:
            scale, values = np.split(values, [1])
            sides = []
            for size in (tile.row_count, tile.column_count):
                rank = _get_rank(tile, size)
                basis, gains, values = np.split(values, [size * rank, (size + 1) * rank])
                sides.append(Side(basis.reshape(size, rank), gains))
            factors.append(Factors(scale.item(), *sides))
        return cls(factors)


class _TileSamples:
    """One tile of each sampled upload. They are decoded on every pass, since a slice's samples would take gigabytes."""

    def __init__(self, tile: Tile, payloads: Sequence[Encoded]) -> None:
        self.tile = tile
        self._payloads = payloads
        self.scales: Doubles = np.ones(len(payloads))

    def __iter__(self) -> Iterator[Floats]:
        tile = self.tile
        skipped_count = tile.start - tile.first_row_offset
        values = np.zeros(tile.stop - tile.first_row_offset + tile.column_count, np.float32)
        matrix = values[: tile.row_count * tile.column_count].reshape(tile.row_count, -1)
        for payload, scale in zip(self._payloads, self.scales.tolist(), strict=True):
            payload.decode_blocks(tile.start // BLOCK_SIZE, values[skipped_count : -tile.column_count])
            yield matrix * scale


def _compute_energies(matrices: Iterator[Floats]) -> Doubles:
    return np.array([np.vdot(matrix, matrix) for matrix in matrices], np.float64)


def _get_cap_factors(energies: Doubles, capped_count: int) -> Doubles:
    """Returns what reduces the `capped_count` largest of `energies[sample, ...]` to the next one, which is honest."""
    cap = np.sort(energies, axis=0)[-1 - capped_count]
    factors: Doubles = np.divide(cap, energies, out=np.ones_like(energies), where=energies > cap)
    return factors


def _compute_capped_mean(energies: Doubles, capped_count: int) -> float:
    return float(np.mean(energies * _get_cap_factors(energies, capped_count)))


def _fit_side(samples: _TileSamples, energies: Doubles, capped_count: int, *, is_left: bool) -> Side:
    """Returns the inverse square root of the floored second moment of the samples' rows, or of their columns."""

    def iterate_rows() -> Iterator[Floats]:
        return (matrix.T if is_left else matrix for matrix in samples)

    size = samples.tile.row_count if is_left else samples.tile.column_count
    rank = _get_rank(samples.tile, size)
    basis = np.random.default_rng(0).standard_normal((size, rank), np.float32)
    if rank == 0:
        return Side(basis, np.zeros(0, np.float32))
    for _ in range(_POWER_ITERATION_COUNT):
        basis = np.linalg.qr(sum((rows.T @ (rows @ basis) for rows in iterate_rows()), np.zeros_like(basis))).Q
    projections = (rows @ basis for rows in iterate_rows())
    moments = np.array([projection.T @ projection for projection in projections], np.float64)
    other_energies = np.maximum(energies - np.trace(moments, axis1=1, axis2=2), 0)
    other_energy = _compute_capped_mean(other_energies, capped_count)

    # A direction that attackers inflate becomes an eigenvector, where the cap removes their excess.
    for _ in range(_CAP_PASS_COUNT):
        eigenvectors = np.linalg.eigh(moments.mean(axis=0)).eigenvectors
        moments = eigenvectors.T @ moments @ eigenvectors
        basis = basis @ eigenvectors.astype(np.float32)
        roots = np.sqrt(_get_cap_factors(np.abs(moments.diagonal(axis1=1, axis2=2)), capped_count))
        moments *= roots[:, :, None] * roots[:, None, :]
    variances = moments.mean(axis=0).diagonal()
    floor = (LEFT_FLOOR if is_left else RIGHT_FLOOR) * (variances.sum() + other_energy) / size + _TINY
    gains = np.sqrt((other_energy / max(size - rank, 1) + floor) / (np.abs(variances) + floor))
    return Side(basis, gains.astype(np.float32))


def fit_whitening(tiles: Sequence[Tile], payloads: Sequence[Bytes], bits: int, capped_count: int) -> Whitening:
    """Estimates a slice's whitening from sampled uploads, of which up to `capped_count` may be Byzantine."""
    encoded = [Encoded(payload, tiles[-1].stop, bits) for payload in payloads]
    samples_by_tile = [_TileSamples(tile, encoded) for tile in tiles]
    energies = np.stack([_compute_energies(iter(samples)) for samples in samples_by_tile], axis=1)
    # The samples come from different rounds, so each is first scaled to a norm of 1.
    squared_scales = 1 / (energies.sum(axis=1, keepdims=True) + _TINY)
    squared_scales = squared_scales * _get_cap_factors(energies * squared_scales, capped_count)
    energies *= squared_scales

    unscaled_factors = []
    whitened_energies = np.empty(len(tiles))
    for index, samples in enumerate(samples_by_tile):
        samples.scales = np.sqrt(squared_scales[:, index])
        left = _fit_side(samples, energies[:, index], capped_count, is_left=True)
        right = _fit_side(samples, energies[:, index], capped_count, is_left=False)
        unscaled_factors.append(Factors(1.0, left, right))
        whitened = map(unscaled_factors[-1].transform_matrices, samples)
        whitened_energies[index] = _compute_capped_mean(_compute_energies(whitened), capped_count)

    value_counts = np.array([tile.value_count for tile in tiles], np.float64)
    scales = np.sqrt(equalize_energies(energies.mean(axis=0), value_counts) / (whitened_energies + _TINY))
    scales = np.minimum(scales, _MAX_SCALE).tolist()
    return Whitening([factors._replace(scale=scale) for factors, scale in zip(unscaled_factors, scales, strict=True)])


def equalize_energies(energies: Doubles, value_counts: Doubles) -> Doubles:
    """Redistributes the sum of the tensors' squared norms, so that all have about the same per value."""
    energies = energies + _TINY
    variances = energies / value_counts + TENSOR_FLOOR * energies.sum() / value_counts.sum()
    shares: Doubles = energies / variances
    return float(energies.sum() / shares.sum()) * shares


def add_equalized_slices(sketches: Floats) -> Doubles:
    """Sums `sketches[contribution, slice]` over the slices, with the scales that no fit of one slice can know."""
    energies = np.median(np.einsum("ijk,ijk->ij", sketches, sketches, dtype=np.float64), axis=0)
    scales = np.sqrt(equalize_energies(energies, np.ones_like(energies)) / (energies + _TINY))
    totals: Doubles = (scales.astype(np.float32) @ sketches).astype(np.float64)
    return totals
