"""Moves a round's models between the flat arrays of rank 0 and the module of every rank."""

import torch
from torch import nn

from pullpush.worker.round_arrays import Round, RoundArrays
from pullpush.worker.torch.distributed import check_equal_weights
from pullpush.worker.torch.moving_averages import MovingAverages
from pullpush.worker.torch.ranks import Ranks
from pullpush.worker.torch.tensors import convert_to_tensor, get_tensors, load_start, store_local_model
from pullpush.worker.torch.unfreezing import Unfreezing


class ModelTransfer:
    """Every rank makes the same calls. The other ranks' `arrays` hold only what rank 0 has broadcast."""

    def __init__(
        self,
        model: nn.Module,
        arrays: RoundArrays,
        ranks: Ranks | None = None,
        averages: MovingAverages | None = None,
        unfreezing: Unfreezing | None = None,
    ) -> None:
        self.model = model
        self.arrays = arrays
        self.ranks = ranks or Ranks()
        self.averages = averages or MovingAverages(model, [])
        self._unfreezing = unfreezing
        self.ranks.broadcast_arrays(arrays.committed.constants)

    def begin_round(self, current: Round | None) -> None:
        """Sets the flat arrays to the start of round `current`, or to the committed model after the run."""
        arrays = self.arrays
        self.averages.find_copies()
        if any(self.ranks.gather_objects(self.averages.has_averages)):  # A script may keep one on rank 0 alone.
            self.load_commit()
            self.averages.follow_commit()
        if self.ranks.is_first:
            arrays.load_start(current)
        self.ranks.broadcast_arrays(arrays.parameters, arrays.correction, arrays.channel_values["buffers"])
        if current and self._unfreezing:
            self._unfreezing.begin_round(current.schedule_round)

    def load_start(self) -> None:
        """Sets the module to the values of `begin_round`."""
        load_start(self.model, self.arrays)

    @torch.no_grad()
    def load_commit(self) -> None:
        """Sets the module to the newest committed model, and leaves the round's start in the flat arrays."""
        committed, tensors = self.arrays.committed, get_tensors(self.model)
        self.ranks.broadcast_arrays(committed.parameters, committed.channel_values["buffers"])
        for spec in self.arrays.layout.specs:
            if spec.tied_to is None:
                tensors[spec.name].copy_(convert_to_tensor(committed.views[spec.name]))

    def store_local_model(self) -> None:
        """Copies the module of rank 0 into the flat arrays."""
        self.averages.finish_round()
        check_equal_weights(self.model, self.ranks)
        if self.ranks.is_first:
            store_local_model(self.model, self.arrays)
