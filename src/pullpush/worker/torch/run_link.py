"""The `ArrayWorker` of rank 0, as every rank of the worker sees it."""

from collections.abc import Callable, Mapping
from os import PathLike

import torch
from torch import Tensor

from pullpush.algorithm.settings import ResolvedSettings
from pullpush.protocol.layout import Layout, TensorSpec
from pullpush.protocol.records import Commit
from pullpush.worker.array_worker import ArrayWorker, Outcome, Round
from pullpush.worker.torch.model_checks import sample_values
from pullpush.worker.torch.ranks import Ranks
from pullpush.worker.torch.tensors import convert_to_arrays, describe_tensors
from pullpush.worker.torch.transfer import Transfer


class RunLink:
    """Joins the run with the tensors that `get_tensors` returns. Only rank 0 has a connection and flat arrays."""

    def __init__(
        self,
        ranks: Ranks,
        get_tensors: Callable[[], Mapping[str, Tensor]],
        cluster_file: str | PathLike[str] | None,
        index: int | None,
    ) -> None:
        self._ranks = ranks
        self._get_tensors = get_tensors
        self._array_worker: ArrayWorker | None = None
        self._transfer: Transfer
        self._has_loaded = False

        def join_run() -> tuple[int, tuple[TensorSpec, ...], ResolvedSettings, Commit]:
            tensors = get_tensors()
            worker = ArrayWorker(convert_to_arrays(tensors), cluster_file, specs=describe_tensors(tensors), index=index)
            self._array_worker = worker
            self._transfer = Transfer(worker)
            return worker.index, worker.layout.specs, worker.algorithm, worker.verified_commit

        self.index, specs, self.algorithm, self.joined_commit = ranks.call_on_first(join_run)
        self.layout = Layout(specs)

    @property
    def array_worker(self) -> ArrayWorker:
        """Raises RuntimeError on any rank but 0."""
        if self._array_worker is None:
            raise RuntimeError("only rank 0 of a worker has an array_worker")
        return self._array_worker

    def close(self) -> None:
        """Leaves the run."""
        if self._array_worker:
            self._array_worker.close()

    def begin_round(self) -> Round | None:
        """Returns the open round, or None after the run."""
        return self._ranks.call_on_first(lambda: self.array_worker.begin_round())

    def is_round_over(self, step_count: int) -> bool:
        """Returns the decision of rank 0, so that all ranks stop at the same step."""
        return self._ranks.decide_on_first(lambda: self.array_worker.is_round_over(step_count))

    @torch.no_grad()
    def load_model(self) -> None:
        """Sets every rank's module to the start of the round, or to the final model."""
        tensors = self._get_tensors()
        specs = self.layout.get_specs("parameter") + self.layout.get_specs("buffer")
        if not self._has_loaded:
            self._has_loaded = True
            specs += self.layout.get_specs("constant")
            for spec in self.layout.get_specs("buffer"):
                if tensors[spec.name].shape != spec.shape:  # see `adopt_buffer_shapes`
                    tensors[spec.name].resize_(spec.shape)
        if self._ranks.is_first:
            self._transfer.load_model(tensors)
        self._ranks.broadcast_tensors([tensors[spec.name].detach() for spec in specs if spec.size > 0])

    def load_correction(self) -> Tensor:
        """Returns the round's flat drift correction, on the device of the first parameter."""
        parameter = self._get_tensors()[self.layout.get_specs("parameter")[0].name]
        if self._ranks.is_first:
            correction = self._transfer.load_correction(parameter)
        else:
            correction = torch.empty(self.layout.value_count, dtype=torch.float32, device=parameter.device)
        self._ranks.broadcast_tensors([correction])
        return correction

    def finish_round(
        self,
        step_count: int,
        learning_rate_sums: Mapping[str, float],
        schedule_digest: str,
        on_round_end: Callable[[ArrayWorker], None] | None,
    ) -> Outcome:
        """Contributes the module of rank 0, and blocks until the round is committed."""
        tensors = self._get_tensors()
        compared = tensors[max(learning_rate_sums, key=learning_rate_sums.__getitem__)]
        self._ranks.check_weights(sample_values(compared), torch.finfo(compared.dtype).eps)

        def contribute() -> Outcome:
            self._transfer.store_model(tensors)
            if on_round_end:
                on_round_end(self.array_worker)
            return self.array_worker.finish_round(step_count, learning_rate_sums, schedule_digest=schedule_digest)

        return self._ranks.call_on_first(contribute)
