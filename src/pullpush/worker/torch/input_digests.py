"""Digests of a round's inputs, which explain why a replay differs."""

import random
import struct
from typing import Any

import numpy as np
import torch
from blake3 import blake3
from torch.utils._pytree import tree_leaves

_MAX_SAMPLE_COUNT = 4096


def compute_batch_digest(batch: Any) -> str:
    """Hashes evenly spaced values of each tensor of `batch`."""
    digest = blake3()
    for leaf in tree_leaves(batch):
        if isinstance(leaf, torch.Tensor) and leaf.layout == torch.strided and not leaf.is_nested and leaf.numel():
            indices = torch.arange(0, leaf.numel(), leaf.numel() // _MAX_SAMPLE_COUNT + 1, device=leaf.device)
            digest.update(leaf.detach().take(indices).cpu().view(torch.uint8).numpy().tobytes())
    return digest.hexdigest(8)


def update_draw_digest(previous: str) -> str:
    """Returns `previous` updated with the global generators' state. Call it between batches, before reseeding."""
    draws = struct.pack("<3d", torch.rand((), dtype=torch.float64, device="cpu"), np.random.random(), random.random())
    device_state = torch.cuda.get_rng_state().numpy().tobytes() if torch.cuda.is_initialized() else b""
    return blake3(previous.encode() + draws + device_state).hexdigest(8)
