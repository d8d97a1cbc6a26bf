"""The flat arrays in which a round is computed."""

from typing import Protocol

from pullpush.algorithm.kernels import Floats
from pullpush.algorithm.settings import ResolvedSettings
from pullpush.protocol.layout import Layout
from pullpush.worker.views import ViewDict


class RoundArrays(Protocol):
    """The part of `ArrayWorker` that needs no network."""

    algorithm: ResolvedSettings
    layout: Layout
    parameters: Floats
    start: Floats
    correction: Floats
    tensors: ViewDict
    channel_values: ViewDict
