"""Seeds the generators of torch, NumPy and Python from a position in a worker's data."""

import random
import struct
from dataclasses import dataclass
from enum import IntEnum

import numpy as np
import torch
from blake3 import blake3

from pullpush.worker.torch.loader_contents import OwnGenerators


class Purpose(IntEnum):
    """The consumer of random numbers. Each purpose has its own seeds."""

    EPOCH = 0
    SAMPLER = 1
    AUGMENTATION = 2
    STEP = 3
    ROUND = 4


@dataclass(frozen=True)
class Seeds:
    """The seeds of one rank of one worker in one run."""

    run_seed: int
    worker_index: int
    rank: int = 0
    rank_count: int = 1
    is_order_shared: bool = False
    """Whether the loader divides one order among the ranks, which must then draw it from the same seeds."""

    def derive_seeds(self, purpose: Purpose, epoch: int, offset: int, count: int) -> tuple[int, ...]:
        """Returns `count` independent 32-bit seeds."""
        rank = 0 if self.is_order_shared and purpose in (Purpose.EPOCH, Purpose.SAMPLER) else self.rank
        key = struct.pack("<q2i3q", self.run_seed, self.worker_index, rank, purpose, epoch, offset)
        return struct.unpack(f"<{count}I", blake3(key).digest(4 * count))

    def seed_global_generators(self, purpose: Purpose, epoch: int, offset: int) -> None:
        """Seeds torch, NumPy and Python, each with another seed, since all three use the Mersenne Twister."""
        torch_seed, numpy_seed, python_seed = self.derive_seeds(purpose, epoch, offset, 3)
        # `torch.manual_seed` formats a stack trace for each kind of device that is not in use.
        torch.default_generator.manual_seed(torch_seed)
        if torch.cuda.is_initialized():
            torch.cuda.manual_seed_all(torch_seed)
        np.random.seed(numpy_seed)
        random.seed(python_seed)

    def seed_own_generators(self, generators: OwnGenerators, purpose: Purpose, epoch: int, offset: int) -> None:
        """Seeds `generators`, with other seeds than the global ones get."""
        if not generators.members:
            return
        seeds = self.derive_seeds(purpose, epoch, offset, 3 + len(generators.members))[3:]
        for generator, seed_index in generators.members:
            seed = seeds[seed_index]
            if isinstance(generator, torch.Generator):
                generator.manual_seed(seed)
            elif isinstance(generator, np.random.Generator):
                generator.bit_generator.state = type(generator.bit_generator)(seed).state
            else:
                generator.seed(seed)
