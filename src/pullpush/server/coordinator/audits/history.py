"""The leader's record of past rounds and audits. The replicas store it in place of another rule's state."""

import logging
import math
from collections import Counter
from collections.abc import Mapping

import msgspec
import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from pullpush.algorithm.audit.gaps import open_gap
from pullpush.algorithm.audit.picks import list_retained_rounds
from pullpush.algorithm.audit.spares import replace_worker
from pullpush.algorithm.audit.state import AuditState, create_state, decode_state, list_encoded_parts
from pullpush.algorithm.audit.verdicts import Finding, Verdict, apply_finding
from pullpush.algorithm.kernels import Bytes, Floats
from pullpush.algorithm.rules.audited import AuditedRule
from pullpush.algorithm.threads import join_arrays
from pullpush.protocol.audit import AuditEvent, AuditFinding
from pullpush.protocol.audit_task import AuditedContribution
from pullpush.protocol.roster import Roster

_RECENT_CONTRIBUTION_COUNT = 3
"""The newest contribution, the revealable one, and the contribution that produced the revealable one's state."""

_logger = logging.getLogger(__name__)


class Accusation(Struct, frozen=True, kw_only=True):
    """The first mismatch of a worker that awaits its second replay."""

    auditor: str
    incarnation: str
    round: int
    digest: str
    is_first_round: bool
    """Whether the replay began with `round`, as the second replay will. Only then does a match prove the auditor
    faulty.
    """


class Ledger(Struct, frozen=True, kw_only=True):
    """The leader's audit data that is not in the rule's state."""

    contributions: dict[int, tuple[AuditedContribution, ...]] = {}
    """By worker, oldest first: every contribution that an audit can still name, and always the newest."""
    tenures: dict[int, tuple[int, int]] = {}
    """The result of `_count_tenures` for the roster that the history reflects."""
    accusations: dict[int, Accusation] = {}
    """By worker. An entry has a meaning only while its worker's status is MISMATCHED."""
    refuted_auditors: dict[str, str] = {}
    """By name: the incarnation that reported a mismatch in a round that another auditor matched."""
    unreset_workers: frozenset[int] = frozenset()
    """The workers that were sealed while they had to reset. Each has since received a reset order at the start of a
    round.
    """
    verdict_counts: dict[str, int] = {}


class _StoredHistory(Struct, frozen=True):
    rule_version: int
    generation: int
    round: int
    ledger: Ledger
    state: msgspec.Raw


_SUM_NAMES = ("averages", "baselines", "tensor_sums")
"""The fields of `Histories` whose change in a round the leader may round."""


def list_sums(payload: Bytes) -> list[Floats]:
    """Like `AggregationRule.list_sums`, for the result of `AuditHistory.encode`."""
    if not len(payload):
        return []
    fields = {"": payload.data}
    for key in ("", "state", "histories"):  # A Raw is a view of the message, so nothing is copied.
        fields = msgspec.msgpack.decode(fields[key], type=dict[str, msgspec.Raw])
    arrays = (msgspec.msgpack.decode(fields[name], type=tuple[str, list[int], memoryview]) for name in _SUM_NAMES)
    return [np.frombuffer(data, np.float32).reshape(shape[0], math.prod(shape[1:])) for _, shape, data in arrays]


class AuditHistory(Struct, frozen=True):
    """The rule's state and the ledger. Immutable, so that a thread can weigh a round from it.

    No worker may read the history, since it has unrevealed picks.
    """

    state: AuditState
    ledger: Ledger = Ledger()

    def encode(self, generation: int, round_number: int) -> Bytes:
        """Returns the bytes to store with the commit of `round_number`."""
        stored = _StoredHistory(AuditedRule.version, generation, round_number, self.ledger, msgspec.Raw(b""))
        head = np.frombuffer(msgspec.msgpack.encode(stored), np.uint8)  # The state is the last field.
        return join_arrays([head, *list_encoded_parts(self.state)])

    def adopt_sums(self, payload: Bytes) -> "AuditHistory":
        """Returns the history with the sums from `payload`, which is this history's encoding after rounding."""
        histories = self.state.histories
        arrays = {
            name: sums.reshape(getattr(histories, name).shape)
            for name, sums in zip(_SUM_NAMES, list_sums(payload), strict=True)
        }
        return AuditHistory(replace(self.state, histories=replace(histories, **arrays)), self.ledger)

    def get_contribution(self, worker: int, round_number: int) -> AuditedContribution:
        """Returns a contribution that a pin or a running audit names."""
        return next(entry for entry in self.ledger.contributions[worker] if entry.header.round == round_number)

    def add_contributions(self, added: Mapping[int, AuditedContribution]) -> "AuditHistory":
        """Returns the history with a round's sealed set, and without the contributions that no audit can name."""
        retained_rounds = list_retained_rounds(self.state)
        contributions = dict(self.ledger.contributions)
        for worker, contribution in added.items():
            entries = [*contributions.get(worker, ()), contribution]
            header = contribution.header
            if len(entries) > 1 and header.replay and not header.replay.is_reset:
                entries[-2] = replace(entries[-2], next_state_hash=header.replay.state_hash, next_round=header.round)
            older = entries[:-_RECENT_CONTRIBUTION_COUNT]
            retained = (entry for entry in older if entry.header.round in retained_rounds.get(worker, ()))
            contributions[worker] = (*retained, *entries[-_RECENT_CONTRIBUTION_COUNT:])
        return AuditHistory(self.state, replace(self.ledger, contributions=contributions))

    def add_finding(self, finding: AuditFinding) -> tuple["AuditHistory", AuditEvent]:
        """Returns the history after `finding`, and the event for the next record."""
        worker, ledger, detail = finding.worker, self.ledger, finding.detail
        state, verdict = apply_finding(self.state, worker, Finding(finding.kind), finding.rounds[-1])
        if finding.kind == Finding.MISMATCH:
            accusation = Accusation(
                auditor=finding.auditor,
                incarnation=finding.incarnation,
                round=finding.rounds[-1],
                digest=finding.digest,
                is_first_round=finding.is_first_round,
            )
            ledger = replace(ledger, accusations=ledger.accusations | {worker: accusation})
        elif finding.kind == Finding.INCONSISTENT:
            accuser = ledger.accusations[worker].auditor
            detail = f"the replays of {accuser} and {finding.auditor} also differ from each other; {detail}"
        elif finding.kind == Finding.REFUTED:
            verdict, refuted = Verdict.SUSPENDED, ledger.accusations.get(worker)
            if refuted and refuted.auditor != finding.auditor and refuted.is_first_round:
                auditors = ledger.refuted_auditors | {refuted.auditor: refuted.incarnation}
                ledger = replace(ledger, refuted_auditors=auditors)
                detail = (
                    f"the second replay matches, so {refuted.auditor} is faulty and gets no audits until it restarts"
                )
        event = AuditEvent(
            worker=worker, host=finding.host, verdict="passed", rounds=finding.rounds, auditor=finding.auditor
        )
        return AuditHistory(state, ledger), replace(event, verdict=verdict.value, detail=detail)

    def follow_roster(self, roster: Roster) -> "AuditHistory":
        """Returns the history without the data of each index that has a new handover or pardon in `roster`."""
        previous, tenures = self.ledger.tenures, _count_tenures(roster)
        if tenures == previous:
            return self
        changed = {worker for worker, _ in tenures.items() ^ previous.items()}
        state = replace_worker(self.state, *changed)
        contributions = {key: entries for key, entries in self.ledger.contributions.items() if key not in changed}
        ledger = replace(
            self.ledger, contributions=contributions, unreset_workers=self.ledger.unreset_workers - changed
        )
        return AuditHistory(state, replace(ledger, tenures=tenures))


def _count_tenures(roster: Roster) -> dict[int, tuple[int, int]]:
    """Returns by index the number of handovers and of its host's pardons. Indices with neither are omitted."""
    handover_counts = Counter(handover.worker for handover in roster.handovers)
    pardoned_hosts = (dismissal.host for dismissal in roster.dismissals if dismissal.is_pardoned)
    pardon_counts = Counter(index for host in pardoned_hosts for index in roster.host_indices.get(host, ()))
    return {index: (handover_counts[index], pardon_counts[index]) for index in handover_counts + pardon_counts}


def load_history(payload: Bytes, generation: int, head_round: int, tensor_count: int) -> AuditHistory:
    """Returns the history to continue from. `payload` is the head's or an earlier round's history, or empty.

    Only the head's own history can name rounds, since workers have been told to keep only the states that it names.
    """
    history = AuditHistory(create_state(0, tensor_count))
    if len(payload):
        stored = msgspec.msgpack.decode(payload.data, type=_StoredHistory)
        if stored.rule_version == AuditedRule.version:
            history = AuditHistory(decode_state(bytes(stored.state)), stored.ledger)
            if (stored.generation, stored.round) == (generation, head_round):
                return history
    if head_round == 0:
        return AuditHistory(create_state(0, tensor_count))
    _logger.warning("no round up to %d will be audited, since the history of its audits is not available", head_round)
    return AuditHistory(open_gap(history.state, head_round), replace(history.ledger, contributions={}))
