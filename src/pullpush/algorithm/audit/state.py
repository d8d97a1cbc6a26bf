"""The state that the audited rule keeps between calls. No function modifies a state that it was given."""

import itertools
import secrets
from enum import IntEnum
from typing import Any, TypeVar

import msgspec
import numpy as np
from msgspec import Struct, field
from msgspec.structs import asdict, replace

from pullpush.algorithm.audit.inputs import Mask
from pullpush.algorithm.audit.probes import Probe
from pullpush.algorithm.kernels import Bytes, Doubles, Floats, Indices
from pullpush.algorithm.rules.filter_state import MAX_TENSOR_SUM_COUNT
from pullpush.algorithm.rules.interface import EMPTY_RULE_STATE
from pullpush.algorithm.sketch import SKETCH_SIZE, TENSOR_SKETCH_SIZE

BIAS_COUNT = 4
"""The three biases of `scores.compute_biases`, and the squared ratio of the update's norm to the clip's limit."""
CORRECTION_SKETCH_SIZE = 8
"""The values per tensor in a correction's sketch. The projection is secret, and a forged correction must pass in all
tensors.
"""
_BIN32_TYPE = b"\xc6"
_MIN_BIN32_BYTES = 2**16
"""MessagePack encodes a binary value of at least this length as _BIN32_TYPE, a length of 32 bits and the bytes."""


class Status(IntEnum):
    """A worker's audit status. Only an ACTIVE worker has weight."""

    ACTIVE = 0
    SUSPENDED = 1
    """Lasts until the worker passes the audit of a later round."""
    MISMATCHED = 2
    """Lasts until a second replay confirms or refutes the mismatch."""
    RETIRED = 3
    """The worker has twice failed to provide its state. Only a spare or a pardon restores the index."""
    CONVICTED = 4


def _create_optional_column(dtype: type) -> Any:
    """Returns the default of a column that the states of format 4 lack. `decode_state` fills it with zeros."""
    return field(default_factory=lambda: np.zeros(0, dtype))


class Histories(Struct, frozen=True, kw_only=True):
    """Statistics of each worker's uploads. Every array has a row per worker, which is zero for a new worker."""

    averages: Floats
    """The fast moving average of the worker's deviations from the median update."""
    baselines: Floats
    """The slow moving average of the same deviations."""
    tensor_sums: Floats
    tensor_cosines: Floats
    corrections: Floats
    """[worker, tensor, CORRECTION_SKETCH_SIZE]: the sketch of the worker's drift correction."""
    correction_error_sums: Floats
    """[worker, tensor]: the sum of the quantization errors of `corrections` that can repeat from round to round."""
    correction_variances: Floats
    """[worker, tensor]: the sum of the squares of the quantization errors that cannot repeat."""
    peak_rates: Floats
    """[worker, tensor]: as in ConsensusState."""
    last_rates: Doubles
    """`last_rates`, `last_gains` and `last_norms` are by [worker, tensor], from the worker's last contribution."""
    last_gains: Doubles
    last_norms: Floats
    correction_uncertainties: Doubles
    """Widens the tolerance of a correction that contains rounds which this state has not seen."""
    last_biases: Doubles
    """[worker, BIAS_COUNT]: the biases of the worker's last contribution."""
    last_rounds: Indices
    """The round of the worker's last contribution, or 0."""
    absence_rates: Doubles
    """`absence_rates` and `reset_rates` are moving averages of events per round."""
    reset_rates: Doubles
    short_round_rates: Doubles
    """Unused, but a part of the stored format."""
    irregularities: Indices = _create_optional_column(np.int64)
    """Bit flags of `spares.Irregularity`: what the worker did in the state's round."""
    has_long_update: Mask = _create_optional_column(np.bool_)
    """Whether the worker's last update was so far from the aggregate that an honest worker may have to reset."""
    basis_digests: Indices = _create_optional_column(np.int64)
    """The digest of the preconditioner of the worker's last contribution."""
    rare_basis_rounds: Indices = _create_optional_column(np.int64)
    """The last round in which that digest changed to one that at most f contributions had, or 0."""


class Standings(Struct, frozen=True, kw_only=True):
    """The effects of audits on each worker. Every array has a row per worker, which is zero for a new worker."""

    statuses: Indices
    """Values of Status."""
    allowances: Doubles
    """[worker, BIAS_COUNT]: the excess of the worker's usual or verified biases over the median worker's 1."""
    cleared_resemblances: Doubles
    """The resemblance to the failed workers at which the worker has passed an audit."""
    tensor_exemption_ends: Indices
    """The last round in which the tensor filter exempts the worker."""
    has_valid_state: Mask
    """If False, the worker must reset, and has no weight until a header reports the reset."""
    has_reset_order: Mask
    """If True, the worker must reset, but keeps its weight while the order is in transit."""
    reset_order_rounds: Indices
    """The round after which the worker last got a reset order, or 0."""
    voided_rounds: Indices
    """The worker's rounds up to this number are not audited: they were another host's, or their states are known to be
    missing.
    """
    verified_rounds: Indices
    """The newest round whose audit the worker passed."""
    missing_state_counts: Indices
    correction_failure_counts: Indices
    unaudited_round_counts: Indices
    """The number of consecutive rounds in which no auditor could read the worker's shard."""
    weighted_rounds: Indices = _create_optional_column(np.int64)
    """The last round in which the worker had weight."""
    skipped_pick_counts: Indices = _create_optional_column(np.int64)
    """The number of audits since the worker's last one that went to other workers while it was a candidate."""


class AggregateEstimate(Struct, frozen=True):
    """A round's aggregate before rounding, as the leader computes it from the uploads."""

    sketches: Floats
    """[tensor, CORRECTION_SKETCH_SIZE]"""
    max_norms: Doubles
    """By tensor: the weighted sum of the uploads' norms, which bounds the norms of the aggregate and the site sums."""


class AggregateError(Struct, frozen=True):
    """The rounding error of a round's aggregate, which every worker's correction absorbs."""

    sketches: Floats
    """[tensor, CORRECTION_SKETCH_SIZE]"""
    gains: Doubles
    """[contribution, tensor]: the factor by which a correction absorbs `sketches`."""


class Evidence(Struct, frozen=True, kw_only=True):
    """The data for later verdicts on one round. Row i of each array belongs to contribution i."""

    round_number: int
    workers: Indices
    previous_rounds: Indices
    """The round of the contribution that produced this contribution's starting state, or 0 after a reset."""
    nominal_weights: Doubles
    pick_shares: Doubles
    priorities: Doubles
    """Positive for a suspect."""
    biases: Doubles
    resemblances: Doubles
    is_tensor_filtered: Mask
    corrections: Floats
    """The expected sketch of the drift correction after this round, without `aggregate_error`."""
    correction_scales: Floats
    """[contribution, tensor]: the factor that converts an error of `corrections` to units of the tolerance."""
    probes: dict[int, Probe]
    """By worker: a probe for each contribution whose passed audit would raise an allowance by more than
    `suspect_score`, or exempt it from the tensor filter.
    """
    aggregate_estimate: AggregateEstimate | None = None
    """The estimate that `corrections` contain in place of the rounded aggregate, until `apply_aggregate_sketch`."""
    aggregate_error: AggregateError | None = None
    """Added to a row of `corrections` only for an audit, so that the state's delta need not send that array again."""


class Audit(Struct, frozen=True, kw_only=True):
    """One row of Evidence. An auditor needs only `worker`, `rounds` and whether there is a `probe`."""

    worker: int
    rounds: tuple[int, ...]
    """The rounds to replay, in order. The last is the picked round."""
    is_suspect: bool
    """Whether the worker is a suspect. Only a suspect's audit can raise its allowances."""
    priority: float
    biases: Doubles
    resemblance: float
    is_tensor_filtered: bool
    correction: Floats
    correction_scales: Floats
    aggregate_error: AggregateError | None = None
    """Has this row of `gains`. `assign_audit` adds it to `correction`."""
    probe: Probe | None = None
    """If present, the auditor must also train the last round from a cleared state."""
    has_mismatched: bool = False


class AuditState(Struct, frozen=True, kw_only=True):
    """The state after round `round_number` and the audits that have started or ended since."""

    round_number: int = 0
    aggregate_count: int = 0
    """The number of rounds that this state has weighed."""
    histories: Histories
    standings: Standings
    damping: Floats
    """The values of a FilterState without workers."""
    peak_rate: float = 0.0
    """The largest result of `outer_step.measure_rate` in any round."""
    newest_evidence: Evidence | None = None
    """The evidence of `round_number`. Workers must not learn of a pick or a pin in that round, as they have not
    committed to its resulting state.
    """
    revealable_evidence: Evidence | None = None
    """The evidence of the round before `round_number`."""
    pins: dict[int, Audit] = {}
    """By worker: its most suspicious round that awaits an auditor, or its round that awaits a second replay."""
    basis_pins: dict[int, Audit] = {}
    """By worker: the rounds that produced its rare preconditioner, with an infinite priority. They are apart from
    `pins`, so that neither kind can displace the other.
    """
    running_audits: dict[int, Audit] = {}
    """By audit id."""
    audit_count: int = 0
    """The number of audits started so far, which is the next audit id."""
    signature: Floats
    """A decaying sum of `averages - baselines` over the workers that have failed an audit, as of each failure."""
    failure_round: int | None = None
    """The value of `round_number` when an audit last failed."""
    alert_rounds: dict[int, int] = {}
    """By index: the last `failure_round` that it has caused, under any host."""
    convicted_workers: tuple[int, ...] = ()
    """The ascending indices of convicted workers, including indices that a spare has since taken over."""


def create_state(worker_count: int, tensor_count: int) -> AuditState:
    """Returns the state before round 1. A leader that has lost the stored state can also continue from this state."""

    def create_rows(*shape: int, dtype: type = np.float64) -> Any:
        return np.zeros((worker_count, *shape), dtype)

    sum_count = min(tensor_count, MAX_TENSOR_SUM_COUNT)
    histories = Histories(
        averages=create_rows(SKETCH_SIZE, dtype=np.float32),
        baselines=create_rows(SKETCH_SIZE, dtype=np.float32),
        tensor_sums=create_rows(sum_count, TENSOR_SKETCH_SIZE, dtype=np.float32),
        tensor_cosines=create_rows(sum_count, dtype=np.float32),
        corrections=create_rows(tensor_count, CORRECTION_SKETCH_SIZE, dtype=np.float32),
        correction_error_sums=create_rows(tensor_count, dtype=np.float32),
        correction_variances=create_rows(tensor_count, dtype=np.float32),
        peak_rates=create_rows(tensor_count, dtype=np.float32),
        last_rates=create_rows(tensor_count),
        last_gains=create_rows(tensor_count),
        last_norms=create_rows(tensor_count, dtype=np.float32),
        correction_uncertainties=create_rows(),
        last_biases=create_rows(BIAS_COUNT),
        last_rounds=create_rows(dtype=np.int64),
        absence_rates=create_rows(),
        reset_rates=create_rows(),
        short_round_rates=create_rows(),
        irregularities=create_rows(dtype=np.int64),
        has_long_update=create_rows(dtype=np.bool_),
        basis_digests=create_rows(dtype=np.int64),
        rare_basis_rounds=create_rows(dtype=np.int64),
    )
    standings = Standings(
        statuses=create_rows(dtype=np.int64),
        allowances=create_rows(BIAS_COUNT),
        cleared_resemblances=create_rows(),
        tensor_exemption_ends=create_rows(dtype=np.int64),
        has_valid_state=create_rows(dtype=np.bool_),
        has_reset_order=create_rows(dtype=np.bool_),
        reset_order_rounds=create_rows(dtype=np.int64),
        voided_rounds=create_rows(dtype=np.int64),
        verified_rounds=create_rows(dtype=np.int64),
        missing_state_counts=create_rows(dtype=np.int64),
        correction_failure_counts=create_rows(dtype=np.int64),
        unaudited_round_counts=create_rows(dtype=np.int64),
        weighted_rounds=create_rows(dtype=np.int64),
        skipped_pick_counts=create_rows(dtype=np.int64),
    )
    signature = np.zeros(SKETCH_SIZE, np.float32)
    return AuditState(histories=histories, standings=standings, damping=EMPTY_RULE_STATE, signature=signature)


_Table = TypeVar("_Table", Histories, Standings)


def copy_table(table: _Table, worker_count: int = 0) -> _Table:
    """Returns a copy that the caller may write to, with zero rows appended up to `worker_count`."""
    arrays: dict[str, Any] = {}
    rows: Any
    for name, rows in asdict(table).items():
        added_rows = np.zeros((max(worker_count - len(rows), 0), *rows.shape[1:]), rows.dtype)
        arrays[name] = np.concatenate([rows, added_rows])
    return replace(table, **arrays)


def has_recent_failure(state: AuditState, round_count: int) -> bool:
    """Returns whether the state's round is at most `round_count` rounds after a failed audit."""
    return state.failure_round is not None and state.round_number <= state.failure_round + round_count


def remove_audit(state: AuditState, audit_id: int) -> AuditState:
    """Returns `state` without the running audit `audit_id`."""
    return replace(state, running_audits={key: audit for key, audit in state.running_audits.items() if key != audit_id})


def void_audits(state: AuditState, *workers: int) -> AuditState:
    """Returns `state` without the pins and the audits of `workers`, whose past rounds can no longer be picked."""
    standings, voided = copy_table(state.standings), set(workers)
    standings.voided_rounds[list(workers)] = state.round_number
    pins = {index: audit for index, audit in state.pins.items() if index not in voided}
    running_audits = {key: audit for key, audit in state.running_audits.items() if audit.worker not in voided}
    basis_pins = {index: audit for index, audit in state.basis_pins.items() if index not in voided}
    return replace(state, standings=standings, pins=pins, basis_pins=basis_pins, running_audits=running_audits)


def _decode_array(_: type, fields: Any) -> Any:
    dtype, shape, data = fields
    return np.frombuffer(data, dtype).reshape(shape)


def list_encoded_parts(state: AuditState) -> list[Bytes]:
    """Returns `state` as MessagePack, in consecutive parts. Each large array is a part, and is not copied."""
    marker, arrays = secrets.token_bytes(16), []

    def encode_array(array: Any) -> tuple[str, tuple[int, ...], memoryview | msgspec.Raw]:
        content = array.ravel().view(np.uint8)
        if len(content) < _MIN_BIN32_BYTES:
            return array.dtype.str, array.shape, content.data
        arrays.append(content)
        return array.dtype.str, array.shape, msgspec.Raw(_BIN32_TYPE + len(content).to_bytes(4) + marker)

    pieces = msgspec.msgpack.encode(state, enc_hook=encode_array).split(marker)
    *heads, tail = (np.frombuffer(piece, np.uint8) for piece in pieces)
    return [*itertools.chain(*zip(heads, arrays, strict=True)), tail]


def encode_state(state: AuditState) -> bytes:
    """Returns `state` as MessagePack."""
    return b"".join(part.data for part in list_encoded_parts(state))


def _fill_columns(table: _Table, worker_count: int) -> _Table:
    columns: dict[str, Any] = asdict(table)
    empty_columns = {name: rows for name, rows in columns.items() if len(rows) < worker_count}
    return replace(table, **{name: np.zeros(worker_count, rows.dtype) for name, rows in empty_columns.items()})


def decode_state(data: bytes) -> AuditState:
    """Inverts `encode_state`. The arrays are read-only. Raises msgspec.DecodeError if `data` is not a state."""
    state = msgspec.msgpack.decode(data, type=AuditState, dec_hook=_decode_array)
    worker_count = len(state.standings.statuses)
    histories, standings = _fill_columns(state.histories, worker_count), _fill_columns(state.standings, worker_count)
    return replace(state, histories=histories, standings=standings)
