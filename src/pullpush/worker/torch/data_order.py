"""Decides which batch a worker takes next, and seeds its augmentation and its step. See journal/data-order.md."""

from collections.abc import Generator, Mapping
from dataclasses import asdict
from typing import Any

import numpy as np
import torch

from pullpush.config import RunSettings
from pullpush.errors import ConfigError, EmptyShardError
from pullpush.protocol.layout import Array
from pullpush.worker.round_arrays import Round
from pullpush.worker.torch.batch_sources import BatchSource, Cursor, Loader, select_source
from pullpush.worker.torch.seeding import Purpose, Seeds


class DataOrder:
    """An endless sequence of epochs, in which a round continues where the previous one ended.

    A worker that starts in round r continues as if it had taken every step of the earlier rounds. A worker that gets
    ahead of that position shifts its epoch numbers, so that it never uses the batches that follow a restart.
    """

    def __init__(self, seeds: Seeds, run: RunSettings) -> None:
        self._seeds = seeds
        self._run = run
        self._batches_per_step = 1
        self._round_number = 0
        self._past_step_count = 0
        """The steps of a worker that has taken every step of the rounds before this one."""
        self._cursor: Cursor | None = None
        self._source: BatchSource | None = None
        self._batches: Generator[Any, None, None] | None = None

    def select_loader(self, loader: Loader[Any], *, batches_per_step: int = 1, allow_repeats: bool = False) -> None:
        """Call before the first round, and again to change the loader. Raises ConfigError for an unusable one."""
        if not isinstance(batches_per_step, int | np.integer) or batches_per_step < 1:
            raise ConfigError(f"batches_per_step = {batches_per_step!r}; expected a positive integer")
        previous = self._source
        if previous and previous.loader is loader and batches_per_step == self._batches_per_step:
            return
        source = select_source(loader, self._seeds, int(batches_per_step), allow_repeats=allow_repeats)
        self.close()
        self._source, self._batches_per_step = source, int(batches_per_step)
        if previous and self._cursor:
            self._cursor.epoch, self._cursor.offset = self._source.locate_position(self._cursor.position)

    def set_round(self, current: Round) -> None:
        """Call after `select_loader`, and before the round's `export_state` or `begin_round`."""
        assert self._source is not None
        self._round_number = current.number
        self._past_step_count = current.schedule_round * self._run.local_steps + current.batch_norm.undone_step_count
        if self._cursor is None:
            position = self._past_step_count * self._batches_per_step
            self._cursor = Cursor(current.number, position, *self._source.locate_position(position))

    def begin_round(self, current: Round) -> None:
        """Call before a round's first batch, also if the round is repeated."""
        self.set_round(current)
        assert self._cursor is not None
        position = self._cursor.position
        # This reaches the generators of the devices that are not seeded for each batch.
        torch.manual_seed(self._seeds.derive_seeds(Purpose.ROUND, current.number, position, 1)[0])

    def get_next_batch(self, step_count: int) -> Any:
        """Returns the batch that follows `step_count` steps of the round, with the global generators seeded for it."""
        cursor = self._cursor
        assert self._source is not None and cursor is not None
        run = self._run
        is_ahead = cursor.position >= (self._past_step_count + step_count + 1) * self._batches_per_step
        if is_ahead and self._source.is_indexed and not cursor.epoch_shift:
            cursor.epoch_shift = (run.rounds + self._round_number) * run.local_steps * self._batches_per_step
            self._close_epoch()
        if self._batches is None:
            self._batches = self._generate_batches(self._source, cursor)
        try:
            return next(self._batches)
        except BaseException:
            # A script that catches the exception and calls `iterate` again continues after the failed batch.
            self._close_epoch()
            cursor.position += 1
            cursor.offset += 1
            if not self._source.is_indexed:
                cursor.epoch, cursor.offset = self._source.locate_position(cursor.position)
            raise

    def suspend(self) -> None:
        """Stops the workers of an indexed loader until the next batch. A stream stays open, as it cannot go back."""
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

    def _close_epoch(self) -> None:
        if self._batches:
            self._batches.close()
        self._batches = None

    def _generate_batches(self, source: BatchSource, cursor: Cursor) -> Generator[Any, None, None]:
        first_position = cursor.position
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
