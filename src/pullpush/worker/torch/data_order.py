"""Decides which batch a worker takes next, and seeds its augmentation and its step. See journal/data-order.md.

A worker that takes more batches than `batches_per_step` states moves to other shuffles. On a new host it measures
its batches per step, and continues from there. Batches arrive in the sampler's order, even with `in_order=False`. A
sampler without `set_epoch` may count its epochs, so a restart draws the indices of all earlier epochs from it again.
"""

from collections.abc import Callable, Generator, Iterable, Mapping
from dataclasses import asdict
from typing import Any

import numpy as np
import torch

from pullpush.config import RunSettings
from pullpush.errors import ConfigError, EmptyShardError
from pullpush.protocol.layout import Array
from pullpush.worker.round_arrays import Round
from pullpush.worker.torch.batch_sources import UNKNOWN_EPOCH, BatchSource, Cursor, Loader, select_source
from pullpush.worker.torch.loader_contents import LoaderSettings
from pullpush.worker.torch.seeding import Purpose, Seeds
from pullpush.worker.torch.set_epoch_calls import StreamSettings


class DataOrder:
    """An endless sequence of epochs, in which a round continues where the previous one ended.

    A worker that starts in round r continues as if it had taken every step of the earlier rounds. A worker that gets
    ahead of that position shifts its epoch numbers, so that it never uses the batches that follow a restart.
    With `is_audited`, it refuses whatever a replay, which starts in any round, would read differently.
    """

    def __init__(self, seeds: Seeds, run: RunSettings, *, is_audited: bool = False) -> None:
        self.is_audited = is_audited
        self.starts_at_pass_end = False
        """Whether round 1 begins with the last two batches of a pass over the shard, as it does in a self-test."""
        self.min_position = 0
        """The position before which a restart may not continue, since an earlier process has been there."""
        self.is_position_estimated = False
        """Whether the position assumes `batches_per_step`, so that `correct_position` is due."""
        self._first_batch_count = 0
        self._has_failed = False
        self._seeds = seeds
        self._run = run
        self.batches_per_step = 1
        self._round_number = 0
        self._past_step_count = 0
        """The step count of a worker that has taken every step of the earlier rounds."""
        self._cursor: Cursor | None = None
        self._source: BatchSource | None = None
        self._batches: Generator[Any, None, None] | None = None
        self._stream_settings: StreamSettings | None = None
        """The settings of an open stream, from `end_run_epoch` until the next batch."""

    @property
    def position(self) -> int:
        """The position of the next batch. Read it after `begin_round`."""
        assert self._cursor is not None
        return self._cursor.position

    @property
    def loader(self) -> object:
        """The argument of `select_loader`."""
        assert self._source is not None
        return self._source.loader

    @property
    def is_ahead(self) -> bool:
        """Whether the position is beyond the one that the next round's number implies."""
        return self.position > (self._past_step_count + self._run.local_steps) * self.batches_per_step

    def select_loader(self, loader: Loader[Any], *, batches_per_step: int = 1, allow_repeats: bool = False) -> None:
        """Call before the first round, and again to change the loader. Raises ConfigError for an unusable loader."""
        if not isinstance(batches_per_step, int | np.integer) or batches_per_step < 1:
            raise ConfigError(f"batches_per_step = {batches_per_step!r}; expected a positive integer")
        previous = self._source
        if previous and previous.loader is loader and batches_per_step == self.batches_per_step:
            return
        source = select_source(loader, self._seeds, int(batches_per_step), allow_repeats=allow_repeats)
        if self.is_audited and (problem := self._find_replay_problem(source, allow_repeats)):
            raise ConfigError(f"an auditor cannot replay this worker's rounds: {problem}")
        self.close()
        self._stream_settings = None
        self._source, self.batches_per_step = source, int(batches_per_step)
        if previous and self._cursor:
            self._cursor.epoch = UNKNOWN_EPOCH

    def set_round(self, current: Round) -> None:
        """Call after `select_loader`, and before the round's `export_state` or `begin_round`."""
        assert self._source is not None
        self._round_number = current.number
        self._past_step_count = current.schedule_round * self._run.local_steps + current.batch_norm.undone_step_count
        if self._cursor is None:
            self._cursor = Cursor(current.number, max(self._past_step_count * self.batches_per_step, self.min_position))
            is_unrecorded = self._past_step_count > 0 and not (self.min_position or self.is_audited)
            self.is_position_estimated = is_unrecorded and self._source.can_resume

    def correct_position(self, batch_count: int) -> bool:
        """Call after a step of `batch_count` batches. Returns whether to undo it, since they may have been repeats.

        The smaller count of two steps decides, because a new gradient scaler skips its first steps.
        """
        assert self._cursor is not None
        if batch_count <= self.batches_per_step:
            self.is_position_estimated = False
            return False
        if self._first_batch_count:
            self._close_epoch()
            self._cursor.position = self._past_step_count * min(batch_count, self._first_batch_count)
            self._cursor.epoch, self.is_position_estimated = UNKNOWN_EPOCH, False
        self._first_batch_count = batch_count
        return True

    def begin_round(self, current: Round) -> None:
        """Call before a round's first batch, also if the round is repeated."""
        self.set_round(current)
        assert self._cursor is not None
        if self.is_audited and self._source and not self._source.is_indexed:
            self._close_epoch()  # A replay calls `create_batches` at the start of its round.
        position = self._cursor.position
        # Seeds the generators of the devices that are not seeded for each batch.
        torch.manual_seed(self._seeds.derive_seeds(Purpose.ROUND, current.number, position, 1)[0])

    def get_next_batch(self, step_count: int) -> Any:
        """Returns the batch that follows `step_count` steps of the round, with the global generators seeded for it."""
        cursor = self._cursor
        assert self._source is not None and cursor is not None
        if self.is_audited and self._has_failed:
            raise ConfigError(
                "the loop continued after its loader raised an exception, which an auditor's replay might not get; in "
                "an audited run, let the script exit so that it is restarted, or handle the error inside the dataset"
            )
        if self._stream_settings:
            if self._stream_settings.has_changed():
                self._restart_source()
            self._stream_settings = None
        run = self._run
        is_ahead = cursor.position >= (self._past_step_count + step_count + 1) * self.batches_per_step
        if is_ahead and self._source.is_indexed and not cursor.epoch_shift:
            cursor.epoch_shift = (run.rounds + self._round_number) * run.local_steps * self.batches_per_step
            self._close_epoch()
        if self._batches is None:
            self._batches = self._generate_batches(self._source, cursor)
        try:
            return next(self._batches)
        except BaseException:
            # A script that catches the exception and calls `iterate` again continues after the failed batch.
            self._close_epoch()
            self._has_failed = True
            cursor.position += 1
            cursor.offset += 1
            if not self._source.is_indexed:
                cursor.epoch = UNKNOWN_EPOCH
            raise

    def end_run_epoch(self) -> None:
        """Call when an epoch of the script's loop ends. The next batch comes from the loader as it is by then.

        A stream would have to load its earlier batches again, so it stays open unless the script changes it.
        """
        assert self._source is not None
        if not self._source.is_stream:
            self._restart_source()
        elif self._stream_settings is None:
            self._stream_settings = StreamSettings(self._source.loader)

    def follow_changes(self, hook: Callable[..., None]) -> Callable[..., None]:
        """Wraps `hook` to restart a loader that it changes. In an audited run it always does, as a replay's is new."""

        def call_hook(*arguments: Any) -> None:
            assert self._source is not None
            settings_class = StreamSettings if self._source.is_stream else LoaderSettings
            settings = self._stream_settings or settings_class(self._source.loader)
            hook(*arguments)
            if self.is_audited or settings.has_changed():
                self._restart_source()

        return call_hook

    def suspend(self) -> None:
        """Stops an indexed loader's workers until the next batch. A stream stays open, since it cannot rewind."""
        if self._source and self._source.is_indexed:
            self._close_epoch()

    def close(self) -> None:
        """Stops the loader's workers."""
        self._close_epoch()
        if self._source:
            self._source.close()

    def export_state(self) -> dict[str, Array]:
        """Returns the cursor."""
        assert self._cursor is not None
        return {name: np.array(value, np.int64) for name, value in asdict(self._cursor).items()}

    def import_state(self, state: Mapping[str, Array]) -> None:
        """Adopts a result of `export_state`."""
        self._close_epoch()
        self._cursor = Cursor(**{name: int(value) for name, value in state.items()})

    def reset(self) -> None:
        """Makes the next round start where a restarted worker's would."""
        self._close_epoch()
        self._cursor = None

    def _find_replay_problem(self, source: BatchSource, allow_repeats: bool) -> str | None:
        if allow_repeats:
            return "with allow_repeats=True, a round's batches do not follow from its number"
        if not source.is_indexed and isinstance(source.loader, Iterable):
            return (
                "a replay would have to read the stream from the start of its epoch; pass a map-style DataLoader, or "
                "a function create_batches(start_step)"
            )
        if self._cursor:
            return (
                "the loop changed its loader or batches_per_step, but a replay starts with the first; pass one "
                "function create_batches(start_step) that chooses the data from start_step"
            )
        return None

    def _restart_source(self) -> None:
        if self._source and self._cursor:
            if self._source.can_resume:
                self._close_epoch()
            self._source.restart()

    def _close_epoch(self) -> None:
        if self._batches:
            self._batches.close()
        self._batches = None

    def _generate_batches(self, source: BatchSource, cursor: Cursor) -> Generator[Any, None, None]:
        first_position = cursor.position
        if cursor.epoch == UNKNOWN_EPOCH:
            position = cursor.position
            if self.starts_at_pass_end and cursor.first_round == 1:
                position += min(max(source.count_batches() - 2, 0), self._run.total_steps * self.batches_per_step)
            cursor.epoch, cursor.offset = source.locate_position(position)
        while True:
            for batch in source.read_epoch(cursor):
                cursor.position += 1
                cursor.offset += 1
                yield batch
            if cursor.offset == 0:
                prefix = f"the loader of worker {self._seeds.worker_index} gave no batch"
                if cursor.position == first_position:
                    raise EmptyShardError(
                        f"{prefix}; its shard is empty, or smaller than one batch with drop_last=True"
                    )
                raise ConfigError(f"{prefix}; it is an iterator that cannot restart")
            cursor.epoch += 1
            cursor.offset = 0
