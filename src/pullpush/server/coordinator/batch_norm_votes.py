"""The fleet's decisions on BatchNorm, from the workers' reports alone: see journal/batch-norm-warm-start.md."""

from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from statistics import median_low

import msgspec
import numpy as np
from numpy.typing import NDArray

from pullpush.algorithm.batch_norm.calibration import MAX_KEPT_MEAN_ERROR, describe_excessive_spread, describe_misfit
from pullpush.algorithm.kernels import Doubles
from pullpush.algorithm.outer.interface import RebasedLayers
from pullpush.config import RunSettings
from pullpush.errors import RunFailedError
from pullpush.protocol.batch_norm import (
    NO_BATCH_NORM_STATE,
    BatchNormReport,
    BatchNormState,
    Layer,
    StatisticsPlan,
    pack_mask,
    unpack_mask,
)
from pullpush.protocol.channels.buffers import compute_summary_stride

_NO_REPORT = BatchNormReport()


class BatchNormVotes:
    """The BatchNorm reports of one attempt, by worker. Every decision needs more than 2f, so that most are honest.

    Unless `has_trained`, the constructor raises RunFailedError if the first layer's inputs are unfit for training.
    """

    def __init__(
        self,
        layers: Sequence[Layer],
        parent: BatchNormState | None,
        reports: Mapping[int, BatchNormReport | None],
        byzantine_count: int,
        has_trained: bool = False,
    ) -> None:
        self._layers = layers
        self._parent = parent
        self._state = parent or NO_BATCH_NORM_STATE
        self._reports = {worker: report or _NO_REPORT for worker, report in reports.items()}
        self._byzantine_count = byzantine_count
        self._min_count = 2 * byzantine_count + 1
        self._is_unmeasured = np.isin(np.arange(len(layers)), self._state.unmeasured_layers)
        is_calibrated = self._get_callers(list(reports), is_calibration=True).sum(axis=0) >= self._min_count
        is_calibrated &= self._is_unmeasured
        self.is_calibration = bool(is_calibrated.any())
        """Whether this is a calibration round, which commits a rebase of the layers instead of the workers' updates."""
        self._must_reset = self._check_inputs(has_trained)
        self._is_rebased = is_calibrated & (not self._must_reset)
        step_counts = [report.calibration_step_count for report in self._reports.values() if report.is_calibration]
        self._undone_step_count = self._state.undone_step_count + (
            median_low(step_counts) if self.is_calibration else 0
        )

    def list_rebased_layers(self) -> RebasedLayers | None:
        """Returns the index and the median `eps` of each layer to rebase; None except in a calibration round."""
        if not self.is_calibration:
            return None
        workers = list(self._reports)
        epsilons = np.full((len(workers), len(self._layers)), np.inf)  # Infinity votes against the rebase.
        for row, report in zip(epsilons, self._reports.values(), strict=True):
            for epsilon, mask in report.epsilons:
                row[unpack_mask(mask, len(self._layers))] = epsilon
        callers = self._get_callers(workers, is_calibration=True)
        indices = [index for index in np.flatnonzero(self._is_rebased).tolist() if self._layers[index].affine]
        medians = [np.quantile(epsilons[callers[:, index], index], 0.5, method="higher") for index in indices]
        return tuple((index, float(median)) for index, median in zip(indices, medians, strict=True) if median < np.inf)

    def position_schedule(self, paced_round: int, run: RunSettings) -> int:
        """Returns the commit's `schedule_round`, which a calibration round does not advance.

        The run has at most `rounds * local_steps` steps. For each whole round of steps that calibrations have used, the
        schedule skips one position just before its last, where a round trains the least. The workers subtract the
        remaining steps from the last round.
        """
        schedule_round = paced_round - self.is_calibration
        skipped_count = self._undone_step_count // run.local_steps
        return run.rounds - 1 if 0 < run.rounds - 1 - schedule_round <= skipped_count else schedule_round

    def plan_statistics(self, contributors: Sequence[int], site_count: int) -> StatisticsPlan:
        """Returns the plan for aggregating the buffers. A contributor abstains from the layers that it never called.

        A layer with too few callers gets the median of all rows. That median is the committed value, which the other
        contributors upload unchanged.
        """
        callers = self._get_callers(contributors, self.is_calibration)
        counts = callers.sum(axis=0)
        is_measured = counts >= self._min_count
        # Each site's summary shifts the median by up to half a stride, and the median must stay within the honest
        # values.
        margin = int(counts.min(where=is_measured, initial=len(contributors))) - 2 * self._byzantine_count
        stride = min(compute_summary_stride(len(contributors), site_count), max(margin // site_count, 1))
        return StatisticsPlan(
            abstentions=[pack_mask(is_measured & ~row) for row in callers],
            stride=stride,
            hostile_row_count=self._byzantine_count // stride + (site_count if stride > 1 else 0),
            is_calibration=self.is_calibration,
        )

    def create_next_state(self, contributors: Sequence[int]) -> BatchNormState | None:
        """Returns the BatchNorm state to commit."""
        is_measured = self._get_callers(contributors, self.is_calibration).sum(axis=0) >= self._min_count
        if not is_measured.any():
            return self._parent
        state = msgspec.structs.replace(self._state, undone_step_count=self._undone_step_count)
        if self._must_reset:
            return msgspec.structs.replace(state, start="reset")
        has_centered_inputs = self._state.has_centered_inputs
        votes = [vote for worker in contributors if (vote := self._reports[worker].has_centered_inputs) is not None]
        if has_centered_inputs is None and len(votes) >= self._min_count:
            has_centered_inputs = 2 * sum(votes) > len(votes)
            if not has_centered_inputs:
                state = msgspec.structs.replace(state, input_mean=self._combine_input_means(contributors))
        unmeasured_layers = tuple(np.flatnonzero(self._is_unmeasured & ~is_measured).tolist())
        return msgspec.structs.replace(
            state, unmeasured_layers=unmeasured_layers, has_centered_inputs=has_centered_inputs
        )

    def _combine_input_means(self, contributors: Sequence[int]) -> bytes:
        """Returns the median of the means that have the most common length; empty unless over 2f are finite."""
        groups = defaultdict[int, list[NDArray[np.float32]]](list)
        for worker in contributors:
            mean = self._reports[worker].input_mean
            if mean and len(mean) % 4 == 0 and np.isfinite(values := np.frombuffer(mean, "<f4")).all():
                groups[len(values)].append(values)
        if len(rows := max(groups.values(), key=len, default=[])) < self._min_count:
            return b""
        return bytes(np.median(np.array(rows, np.float64), axis=0).astype("<f4").tobytes())

    def _check_inputs(self, has_trained: bool) -> bool:
        """Checks the first layers' inputs. Returns whether the layers must be reset; before training, raises instead.

        A pretrained layer that is unfrozen during the run is reset if its buffers do not fit its inputs. Plain
        BatchNorm behaves that way too, and failing the run would lose the training so far. So is a layer behind a
        frozen one, whose misfit does not prove that the script scales its inputs wrongly, and a first layer whose mean
        has moved too little to prove that.
        """
        for index, is_pretrained, is_hidden, means, deviations in self._list_samples():
            name = self._layers[index].name
            if not (has_trained or is_hidden) and (reason := describe_excessive_spread(means, deviations)):
                raise RunFailedError(
                    f"the inputs of BatchNorm layer {name!r} differ too much between the workers: {reason}; normalize "
                    'the inputs of each site, or set algorithm.batch_norm = "local", and start a new run in another '
                    "directory"
                )
            is_checked = is_pretrained and self._state.start is None
            if is_checked and (reason := describe_misfit(means, deviations, self._byzantine_count, is_hidden)):
                if has_trained or is_hidden:
                    return True
                raise RunFailedError(
                    f"the buffers of BatchNorm layer {name!r} do not fit its inputs: {reason}; start a new run in "
                    "another directory, with the inputs scaled as when the initial model was trained, with "
                    "`--batch-norm-start reset` to measure the buffers anew, or with `--batch-norm-start keep` to keep "
                    "the model's function"
                )
            if is_checked and describe_misfit(means, deviations, self._byzantine_count, is_hidden, MAX_KEPT_MEAN_ERROR):
                return True
        return False

    def _list_samples(self) -> Iterator[tuple[int, bool, bool, Doubles, Doubles]]:
        """Yields (index, is_pretrained, is_hidden, means, deviations) for each layer that over 2f workers sample.

        The arrays have the shape [worker, channel].
        """
        groups = defaultdict[tuple[int, bool, bool, int], list[bytes]](list)
        for report in self._reports.values():
            if (sample := report.first_layer) and sample.layer in self._state.unmeasured_layers:
                groups[sample.layer, sample.is_pretrained, sample.is_hidden, len(sample.values)].append(sample.values)
        for (index, is_pretrained, is_hidden, size), rows in sorted(groups.items()):
            if len(rows) >= self._min_count and size and size % 8 == 0:
                values = np.nan_to_num(np.frombuffer(b"".join(rows), "<f4")).astype(np.float64)
                means, deviations = values.reshape(len(rows), 2, -1).swapaxes(0, 1)
                yield index, is_pretrained, is_hidden, means, deviations

    def _get_callers(self, workers: Sequence[int], is_calibration: bool) -> NDArray[np.bool_]:
        """Returns [worker, layer]: whether the worker called the layer, in a report with the given `is_calibration`."""
        reports = [self._reports[worker] for worker in workers]
        masks = [report.callers if report.is_calibration == is_calibration else b"" for report in reports]
        rows = {mask: row for row, mask in enumerate(dict.fromkeys(masks))}  # Most workers have the same mask.
        return np.array([unpack_mask(mask, len(self._layers)) for mask in rows], np.bool_)[
            [rows[mask] for mask in masks]
        ]
