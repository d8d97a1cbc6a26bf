"""Reads the inputs of replays from the replicas, and caches recent models, so that a replay applies few commits."""

import asyncio

from pullpush.algorithm.kernels import Bytes
from pullpush.errors import IntegrityError, UnavailableError
from pullpush.protocol.audit_task import AuditedContribution
from pullpush.protocol.records import AttemptId, Commit, Manifest
from pullpush.storage.head import read_live_head
from pullpush.storage.model_state import ModelState, Slicing
from pullpush.storage.replica_source import ReplicaSource
from pullpush.worker.audit.replay_files import ReplayedRound, ReplayInputs

_MAX_CACHED_COUNT = 4
"""The most cached models, and the most cached aggregates. Random picks and most pins are within a few rounds of the
head.
"""


class ModelCache:
    """A cache of models and aggregates. Methods raise one of TRANSIENT_ERRORS if the replicas do not serve a round."""

    def __init__(self, source: ReplicaSource, manifest: Manifest) -> None:
        self.slicing = Slicing(manifest)
        self._source = source
        self._models: dict[AttemptId, ModelState] = {}
        self._aggregates: dict[AttemptId, list[Bytes]] = {}
        """`_models` and `_aggregates` are ordered by last use."""
        self._lock = asyncio.Lock()

    async def write_inputs(self, contribution: AuditedContribution, inputs: ReplayInputs) -> ReplayedRound:
        """Writes the model from which `contribution` started, and its round's aggregate, to `inputs`."""
        source, header = self._source, contribution.header
        async with self._lock:
            if source.head is None or source.head.round < header.round:
                source.head = await read_live_head(source, header.round)
            try:
                if source.head is None or source.head.round < header.round:
                    raise UnavailableError(f"the replicas do not have round {header.round} yet")
                parent, record = await source.read_records(header.round - 1, header.round)
                if header.nonce not in (member.nonce for member in record.sealed):
                    raise IntegrityError(f"the record of round {header.round} does not have the audited contribution")
            except BaseException:
                source.head = None  # The operator may have abandoned the cached head's round.
                raise
            await asyncio.to_thread(inputs.write_model, parent.round, await self._load_model(parent.commit))
            await asyncio.to_thread(inputs.write_aggregate, record.round, await self._load_aggregate(record.commit))
        return ReplayedRound(parent=parent.commit, commit=record.commit, contribution=contribution)

    async def _load_model(self, target: Commit) -> ModelState:
        if (model := self._models.pop(target.id, None)) is None:
            model = await self._derive_model(target)
        self._models = dict([*self._models.items(), (target.id, model)][-_MAX_CACHED_COUNT:])
        return model

    async def _derive_model(self, target: Commit) -> ModelState:
        first_round = max(self.slicing.get_snapshot_round(target.round) - 1, 0)
        commits = [record.commit for record in await self._source.read_records(first_round, target.round)]
        model = ModelState(self.slicing)
        if base := next((commit for commit in reversed(commits) if commit.id in self._models), None):
            await asyncio.to_thread(_copy_model, self._models[base.id], model)
            commits = commits[base.round - first_round + 1 :]
        else:
            snapshot_round = await self._source.load_newest_snapshot(model, target.round)
            commits = [record.commit for record in await self._source.read_records(snapshot_round, target.round)][1:]
        while commits and (payloads := self._aggregates.get(commits[0].id)):
            await asyncio.to_thread(model.apply_aggregate, payloads, commits.pop(0).outer_coefficients)
        await self._source.replay_commits(model, commits)
        await asyncio.to_thread(model.check_hash, target)
        return model

    async def _load_aggregate(self, commit: Commit) -> list[Bytes]:
        payloads = self._aggregates.pop(commit.id, None) or await self._source.read_aggregate(self.slicing, commit)
        self._aggregates = dict([*self._aggregates.items(), (commit.id, payloads)][-_MAX_CACHED_COUNT:])
        return payloads


def _copy_model(source: ModelState, target: ModelState) -> None:
    for _, index in source.slicing.list_snapshot_parts(0):
        for view, values in zip(target.get_snapshot_part(1, index), source.get_snapshot_part(1, index), strict=True):
            view[:] = values
