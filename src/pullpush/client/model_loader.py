"""Rebuilds the model of any round from a snapshot and the aggregates after it."""

from typing import TYPE_CHECKING

from pullpush.client.reader import RunReader
from pullpush.protocol.records import Record
from pullpush.storage.sources import Source

if TYPE_CHECKING:
    from pullpush.storage.model_state import ModelState


class ModelLoader:
    """Keeps the last model that it loaded, so that a later round replays only the aggregates in between."""

    def __init__(self, reader: RunReader) -> None:
        self._reader = reader
        self._state: ModelState | None = None
        self._state_round: int | None = None

    def get_state(self) -> "ModelState":
        """Returns the state, which holds the model of the last `load_round`."""
        # Imported here because it loads Numba, which reading records does not need.
        from pullpush.storage.model_state import ModelState, Slicing

        if self._state is None:
            # Bypasses the parent-chain check, which would read every record. The model hash covers the manifest's
            # tensors.
            manifest = self._reader.run_read(lambda source: source.read_record(0)).manifest
            assert manifest is not None
            self._state = ModelState(Slicing(manifest))
        return self._state

    def replay_round(self, round_number: int) -> "ModelState":
        """Loads the model of `round_number`, and returns the state that holds it."""
        self.load_round(round_number)
        return self.get_state()

    def load_round(self, round_number: int | None) -> Record:
        """Sets the state to a round's model, by default the head's, and returns that round's record."""
        from pullpush.storage.model_state import ModelState

        target_round = self._reader.resolve_round(round_number)
        (record,) = self._reader.get_records(target_round, target_round)
        slicing = self.get_state().slicing

        async def replay_to_target(source: Source) -> None:
            start_round = self._state_round
            self._state_round = None
            if start_round is None:  # The thread of a cancelled replay may still be writing to the previous state.
                self._state = ModelState(slicing)
            state = self.get_state()
            if start_round is None or not slicing.get_snapshot_round(target_round) - 1 <= start_round <= target_round:
                start_round = await source.load_newest_snapshot(state, target_round)
            records = await self._reader.read_records(source, start_round, target_round)
            await source.replay_commits(state, [later.commit for later in records[1:]])
            state.check_hash(record.commit)
            self._state_round = target_round

        self._reader.run_read(replay_to_target)
        return record
