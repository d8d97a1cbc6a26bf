"""Finds the values of the editable settings that a worker's script has read, by the digests in its claim."""

import asyncio
from collections.abc import Mapping

from msgspec.structs import replace

from pullpush.protocol.records import Record
from pullpush.storage.replica_source import ReplicaSource
from pullpush.worker.script_settings import ScriptSettings


class SettingHistory:
    """Every value that a setting has had in a record, or in this auditor's cluster file."""

    def __init__(self, source: ReplicaSource, first_record: Record, own_settings: ScriptSettings) -> None:
        self.own_settings = own_settings
        self._source = source
        self._values: dict[tuple[str, str | None], object] = {}
        """By the setting's name and the value's digest."""
        self._last_record = first_record
        self._lock = asyncio.Lock()
        self._add_settings(own_settings)
        self._add_record(first_record)

    async def find_settings(self, digests: Mapping[str, str], last_round: int) -> ScriptSettings | None:
        """Returns the settings with `digests`, or None if the run has not had one of them up to `last_round`.

        Raises one of TRANSIENT_ERRORS if the replicas do not serve a record.
        """
        keys = [(name, digests.get(name)) for name in ScriptSettings.__struct_fields__]
        async with self._lock:
            if not self._values.keys() >= set(keys) and last_round > self._last_record.round:
                record = await self._source.read_record(last_round)
                await self._add_records(self._last_record, record)
                self._last_record = record
        if not self._values.keys() >= set(keys):
            return None
        return replace(self.own_settings, **{key[0]: self._values[key] for key in keys})

    async def _add_records(self, first: Record, last: Record) -> None:
        """Adds each membership after `first`, up to `last`. It bisects, since few rounds change the membership."""
        if first.membership == last.membership:
            return
        if last.round == first.round + 1:
            return self._add_record(last)
        middle = await self._source.read_record((first.round + last.round) // 2)
        await self._add_records(first, middle)
        await self._add_records(middle, last)

    def _add_record(self, record: Record) -> None:
        if record.membership:
            self._add_settings(ScriptSettings.from_membership(record.membership))

    def _add_settings(self, settings: ScriptSettings) -> None:
        digests = settings.compute_digests()
        self._values |= {(name, digests.get(name)): getattr(settings, name) for name in settings.__struct_fields__}
