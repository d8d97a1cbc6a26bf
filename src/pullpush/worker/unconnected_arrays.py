"""Flat arrays for a process that has no connection: a rank other than 0, or a script that trains alone."""

from pullpush.algorithm.consensus import ConsensusState
from pullpush.algorithm.settings import ResolvedSettings
from pullpush.protocol.records import Manifest
from pullpush.storage.model_state import ModelState, Slicing
from pullpush.worker.round_arrays import RoundArrays


def create_arrays(manifest: Manifest, algorithm: ResolvedSettings) -> RoundArrays:
    """Returns arrays of zeros. Those that are never written take no memory."""
    slicing = Slicing(manifest)
    return RoundArrays(ModelState(slicing), ConsensusState(algorithm, slicing.layout.block_tensors), algorithm)
