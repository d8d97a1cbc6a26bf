"""Local SGD as gloo's periodic averager and torchft's DiLoCo compute it, with our deadline and our adjusted loss."""

import numpy as np

from benchmarks.simulation.cluster import Simulation, Uploads
from benchmarks.simulation.problem import Scenario
from pullpush.algorithm.kernels import Floats, Indices
from pullpush.algorithm.settings import AlgorithmSettings


class PeerSimulation(Simulation):
    """Averages updates and BatchNorm buffers without loss, weighted by shard size, then takes Nesterov's outer step.

    An `outer_rate` of 1 with an `outer_momentum` of 0 is periodic averaging.
    """

    def __init__(self, scenario: Scenario, outer_rate: float, outer_momentum: float) -> None:
        outer_step = {"outer_rate": outer_rate, "outer_momentum": outer_momentum}
        plain_workers = {"pull": 1, "push": 0, "drift_gain": 0, "batch_norm": "local", "second_moment": "element"}
        settings = AlgorithmSettings(rule="mean", upload_bits=32, download_bits=32, **outer_step, **plain_workers)
        super().__init__(scenario, settings)

    def _apply_channels(self, uploads: Uploads, contributors: Indices) -> None:
        if len(self.statistics):
            rows = uploads.statistics[contributors]
            self.statistics[:] = np.average(rows, axis=0, weights=self.shard_weights[contributors])

    def _apply_outer_step(self, update: Floats) -> None:
        self.rate_factor = 1.0  # No peer damps its outer rate.
        super()._apply_outer_step(update)
