"""Rebuilds the model of any round from a snapshot and the aggregates after it."""

import functools
from typing import TYPE_CHECKING

from pullpush.client.reader import RunReader
from pullpush.errors import DeletedRoundError, IntegrityError
from pullpush.protocol.records import Record
from pullpush.storage.sources import Source

if TYPE_CHECKING:
    from pullpush.storage.model_state import ModelState, Slicing


class ModelLoader:
    """Keeps the last model that it loaded, so that a later round replays only the aggregates in between."""

    def __init__(self, reader: RunReader) -> None:
        self._reader = reader
        self._state: ModelState | None = None
        self._state_round: int | None = None

    @functools.cached_property
    def slicing(self) -> "Slicing":
        """The run's slices."""
        # Imported here because it loads Numba, which reading records does not need.
        from pullpush.storage.model_state import Slicing

        # Not linked to the chain, which would read every record: the model hash covers the tensors that it names.
        manifest = self._reader.run_read(lambda source: source.read_record(0)).manifest
        assert manifest is not None
        return Slicing(manifest)

    def get_state(self) -> "ModelState":
        """Returns the state, which holds the model of the last `load_round`."""
        from pullpush.storage.model_state import ModelState

        if self._state is None:
            self._state = ModelState(self.slicing)
        return self._state

    def load_round(self, round_number: int | None) -> Record:
        """Sets the state to a round's model, by default the head's, and returns that round's record."""
        target_round = self._reader.resolve_round(round_number)
        (record,) = self._reader.get_records(target_round, target_round)
        self._check_retention(target_round)
        state = self.get_state()

        async def replay_to_target(source: Source) -> None:
            start_round = self._state_round
            self._state_round = None
            if (
                start_round is None
                or not state.slicing.get_snapshot_round(target_round) - 1 <= start_round <= target_round
            ):
                start_round = await source.load_newest_snapshot(state, target_round)
            records = await self._reader.read_records(source, start_round, target_round)
            await source.replay_commits(state, [later.commit for later in records[1:]])
            state.check_hash(record.commit)
            self._state_round = target_round

        try:
            self._reader.run_read(replay_to_target)
        except IntegrityError:
            self._check_retention(target_round)  # The round's files may have been deleted during the replay.
            raise
        return record

    def _check_retention(self, round_number: int) -> None:
        if (retention := self._reader.get_retention()).is_deleted(round_number):
            message = f"round {round_number} cannot be read here: {retention.describe_deletion()}"
            raise DeletedRoundError(message, retention.archive)
