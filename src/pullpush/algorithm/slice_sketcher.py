"""What an aggregator, or the simulator, keeps to measure the uploads of one slice in whitened coordinates."""

from collections import deque
from collections.abc import Sequence
from functools import cached_property

import numpy as np

from pullpush.algorithm.codec import decode, encode
from pullpush.algorithm.kernels import Bytes, Doubles, Floats
from pullpush.algorithm.rules.interface import AggregationRule, Sketcher
from pullpush.algorithm.tiles import Tile
from pullpush.algorithm.whitening import Whitening, fit_whitening

ACTIVATION_DELAY = 2
"""A whitening applies from this many rounds after the one in which it was fitted, so that every site has it in time."""
WINDOW_SIZE = 64
"""A fit uses the newest samples, up to this many."""
FIT_SAMPLE_COUNT = 32
"""A fit is due after this many new samples."""
_STARTUP_SAMPLE_COUNT = 4
"""Per round, until there is a whitening. Then it is one."""
_CAPPED_FRACTION_MARGIN = 0.1
"""Added to `byzantine_fraction`, since a random sample can hold more attackers than the fleet's share."""
_MAX_SAMPLE_BITS = 4


class SliceSketcher:
    """Nothing here is durable. Without a whitening, or with an older one than other sites, sketches remain valid."""

    def __init__(self, rule: AggregationRule, seed: int, tiles: Sequence[Tile], bits: int) -> None:
        self.tiles = tiles
        self.encoded_whitening = b""
        """The newest whitening, or empty."""
        self.first_round = 0
        """The round from which `encoded_whitening` applies, or 0."""
        self._rule = rule
        self._seed = seed
        self._bits = bits
        self._sample_bits = min(bits, _MAX_SAMPLE_BITS)
        self._current: Sketcher | None = None
        self._newest: Sketcher | None = None
        self._samples: deque[Bytes] = deque(maxlen=WINDOW_SIZE)
        self._new_sample_count = 0

    @cached_property
    def _unwhitened(self) -> Sketcher:
        return self.create_sketcher(b"")

    def measure(self, payload: Bytes) -> tuple[Floats, Doubles]:
        """Returns the sketch of an upload to the open round, and its squared norm in each tensor."""
        return (self._current or self._unwhitened).measure(payload, self._bits)

    def create_sketcher(self, encoded_whitening: bytes) -> Sketcher:
        """Returns the sketcher for `set_whitening`. It changes nothing, so it may run in any thread."""
        whitening = Whitening.decode(encoded_whitening, self.tiles) if encoded_whitening else None
        return self._rule.create_sketcher(self._seed, self.tiles, whitening)

    def set_whitening(self, encoded_whitening: bytes, sketcher: Sketcher, first_round: int) -> None:
        """Keeps a whitening for the rounds from `first_round` on, unless a later one is here."""
        if first_round > self.first_round:
            self.encoded_whitening = encoded_whitening
            self.first_round = first_round
            self._newest = sketcher

    def open_round(self, round_number: int) -> None:
        """Switches to the newest whitening if it applies to `round_number`."""
        if round_number >= self.first_round:
            self._current = self._newest

    def select_sampled_workers(self, round_number: int, worker_count: int) -> list[int]:
        """Returns the workers whose uploads to a round are samples. Workers cannot know them without the seed."""
        generator = np.random.default_rng([self._seed, self.tiles[0].first_block, round_number, 1])
        workers: list[int] = generator.integers(worker_count, size=_STARTUP_SAMPLE_COUNT).tolist()
        return workers[:1] if self.encoded_whitening else workers

    def compress_sample(self, payload: Bytes) -> Bytes:
        """Returns an upload in the encoding of `add_samples`."""
        if self._bits == self._sample_bits:
            return payload
        return encode(decode(payload, self._bits, np.empty(self.tiles[-1].stop, np.float32)), self._sample_bits)

    def add_samples(self, samples: Sequence[Bytes]) -> list[Bytes]:
        """Returns the argument for `fit_whitening` if a fit is due, and otherwise an empty list."""
        self._samples.extend(samples)
        self._new_sample_count += len(samples)
        if self._new_sample_count < FIT_SAMPLE_COUNT:
            return []
        self._new_sample_count = 0
        return list(self._samples)

    def fit_whitening(self, samples: Sequence[Bytes]) -> bytes:
        """Returns the encoded whitening of `samples`. It changes nothing, so it may run in any thread."""
        capped_count = int((self._rule.settings.byzantine_fraction + _CAPPED_FRACTION_MARGIN) * len(samples))
        return fit_whitening(self.tiles, samples, self._sample_bits, capped_count).encode()
