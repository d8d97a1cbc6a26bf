"""Measures whether a round has changed the parameters significantly. See journal/batch-norm-warm-start.md."""

from torch import nn

from pullpush.worker.torch.model_checks import sample_parameters, sample_values
from pullpush.worker.torch.tensors import get_tensors

SIGNIFICANT_CHANGE = 1e-3
"""If no tensor changes by this fraction, the BatchNorm statistics change by far less than a measurement's noise."""
_MIN_SIZE = 1e-2
"""The smallest root mean square that is assumed for a tensor near zero, such as a new bias."""


class ParameterChange:
    """Samples the parameters at the start of a round."""

    def __init__(self, model: nn.Module) -> None:
        self._model = model
        self._samples = sample_parameters(model)

    def measure_significance(self) -> float:
        """Returns the fraction of a measured change of the statistics that is not noise: 1 after any ordinary round."""
        tensors = get_tensors(self._model)
        largest_square = 0.0
        for name, start in self._samples.items():
            if start.numel():
                squared_change = float((sample_values(tensors[name]) - start).square().mean())
                square = squared_change / max(float(start.square().mean()), _MIN_SIZE**2) / SIGNIFICANT_CHANGE**2
                if not square < 1:
                    return 1.0
                largest_square = max(largest_square, square)
        return largest_square
