"""Moves a round's models between the flat arrays of rank 0 and the module of every rank."""

import torch
from torch import Tensor, nn

from pullpush.worker.round_arrays import Round, RoundArrays
from pullpush.worker.torch.distributed import check_equal_weights
from pullpush.worker.torch.moving_averages import MovingAverages
from pullpush.worker.torch.parameter_bounds import ParameterBounds
from pullpush.worker.torch.ranks import Ranks
from pullpush.worker.torch.tensors import convert_to_tensor, get_tensors, load_start, store_local_model
from pullpush.worker.torch.unfreezing import Unfreezing


class ModelTransfer:
    """Transfers the models. All ranks make the same calls, and the others' `arrays` hold what rank 0 broadcasts.

    The module of a worker with one rank may share `arrays.parameters`, which saves a copy and two passes over it.
    """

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
        self.bounds = ParameterBounds(model)
        self._unfreezing = unfreezing
        self._has_start = False
        """Whether `arrays.parameters` still holds the values of `begin_round`."""
        self._has_searched_early = False
        self.ranks.broadcast_arrays(arrays.committed.constants)
        self.averages.stored_keys = self.ranks.call_on_first(lambda: arrays.stored_average_keys)

    def begin_round(self, current: Round | None) -> None:
        """Sets the flat arrays to the start of round `current`, or to the committed model after the run."""
        arrays = self.arrays
        if not self._has_searched_early:
            self.averages.find_copies(is_last_round=bool(current and current.is_last))
        self._has_searched_early = False
        if any(self.ranks.gather_objects(self.averages.has_averages)):  # A script may keep an average on rank 0 alone.
            self.load_commit()
            self.averages.follow_commit()
        if self.ranks.is_first:
            arrays.load_start(current)
        self.ranks.broadcast_arrays(arrays.parameters, arrays.correction, arrays.channel_values["buffers"])
        self._has_start = True
        if current and self._unfreezing:
            self._unfreezing.begin_round(current.schedule_round)

    def load_start(self) -> None:
        """Sets the module to the values of `begin_round`."""
        self.averages.finish_pause()
        if self.ranks.count == 1 and not self._has_start:
            self.arrays.consensus.rewind_round()
        self._has_start = False
        load_start(self.model, self.arrays, shares_memory=self.ranks.count == 1)
        self.bounds.clamp_parameters()

    def load_commit(self) -> None:
        """Sets the module to the newest committed model."""
        committed = self.arrays.committed
        self.ranks.broadcast_arrays(committed.parameters, committed.channel_values["buffers"])
        self._copy_commit()
        self.averages.begin_pause()

    def load_commit_on_first_rank(self, *, is_first_round: bool) -> None:
        """Like `load_commit`, but only rank 0 calls it, before `begin_round`."""
        if is_first_round:  # The first search needs the script's own weights.
            self.averages.find_copies()
            self._has_searched_early = True
        self._copy_commit()

    def get_committed_values(self) -> dict[Tensor, Tensor]:
        """Returns the committed value of each of the module's tensors that training can change."""
        values, tensors = self.get_committed_state(), get_tensors(self.model)
        return {tensors[spec.name]: values[spec.name] for spec in self.arrays.layout.specs if spec.kind != "constant"}

    def get_committed_state(self) -> dict[str, Tensor]:
        """Returns the values that `load_commit` sets, by name. They are views, unless the loop clamps them."""
        views = self.arrays.committed.views
        return self.bounds.clamp_values({name: convert_to_tensor(array) for name, array in views.items()})

    @torch.no_grad()
    def _copy_commit(self) -> None:
        self._has_start = False
        committed, tensors = self.arrays.committed, get_tensors(self.model)
        for spec in self.arrays.layout.specs:
            if spec.tied_to is None:
                tensors[spec.name].copy_(convert_to_tensor(committed.views[spec.name]))
        self.bounds.clamp_parameters()

    def store_local_model(self) -> None:
        """Copies the module of rank 0 into the flat arrays."""
        self.averages.finish_round()
        self.arrays.average_keys = self.averages.list_keys()
        self.arrays.parameter_bounds = self.bounds.create_report(self.arrays.layout)
        check_equal_weights(self.model, self.ranks)
        if self.ranks.is_first:
            store_local_model(self.model, self.arrays)
