"""What is stored about a run and about each round. Records are JSON; fields may be added but never changed."""

from collections.abc import Iterable
from typing import Any, NamedTuple

import msgspec
from msgspec import Struct

from pullpush.algorithm.defaults import resolve_settings
from pullpush.algorithm.outer.interface import OuterCoefficients, RebasedLayers, TensorBounds
from pullpush.algorithm.settings import AUTO, AlgorithmSettings, ResolvedSettings
from pullpush.config import Config, RunSettings
from pullpush.errors import ConfigError
from pullpush.files import compute_hash
from pullpush.protocol.audit import AuditEvent
from pullpush.protocol.average_keys import AverageKeys
from pullpush.protocol.batch_norm import BatchNormState
from pullpush.protocol.class_list import ClassEntry
from pullpush.protocol.layout import TensorSpec
from pullpush.protocol.membership import Membership
from pullpush.protocol.roster import Revocation
from pullpush.protocol.training_metrics import MetricSummary

FORMAT_VERSION = 7
"""Version 2 has calibration rounds, which a reader of version 1 would take for outer steps. Version 3 has codes of
3 bits, another quantizer and audits. Version 4 has deleted rounds, and deltas of the rule's state. Version 5
has `Evidence.aggregate_estimate` in the audited rule's state, and version 6 `Evidence.aggregate_error`.
Version 7 has `Commit.parameter_bounds`."""
FIRST_VERSION_WITH_BOUNDS = 7


class Manifest(Struct, frozen=True, kw_only=True, omit_defaults=True):
    """What round 0 fixes for the whole run."""

    format_version: int
    run_id: str
    tensors: tuple[TensorSpec, ...]
    slice_count: int
    """The number of slices of the parameters. Each nonempty channel adds one more slice."""
    download_bits: int
    snapshot_interval: int
    settings: dict[str, Any]
    # Release 0.1.0 stored neither of these fields, so their defaults must never change.
    outer_optimizer: str = "nesterov"
    channels: tuple[str, ...] = ("buffers",)
    seed: int = 0
    """Decides the order and the augmentation of every worker's batches. Releases up to 0.2.3 stored none."""
    rule_version: int = 0
    """The `AggregationRule.version` with which the run started. Releases up to 0.3.0 stored none."""

    def __post_init__(self) -> None:
        # msgspec omits a value only if it is the default object itself, and not if it is merely equal.
        for field in msgspec.structs.fields(self):
            if getattr(self, field.name) == field.default:
                msgspec.structs.force_setattr(self, field.name, field.default)

    def check_config(self, config: Config) -> None:
        """Raises ConfigError if the cluster file changes a setting that the run has fixed."""
        stored = self.settings | {"run.seed": self.seed}
        seed = AUTO if config.run.seed is None else config.run.seed
        for field, value in (get_fixed_settings(config) | {"run.seed": seed}).items():
            if value != AUTO and stored.get(field, value) != value:
                raise ConfigError(
                    f"{config.path}: {field} = {value!r}, but the run started with {stored[field]!r}; "
                    "restore that value, or start a new run in another directory"
                )

    def get_algorithm(self, config: Config) -> ResolvedSettings:
        """Returns the settings of round 0, which neither added workers nor a new release's defaults change."""
        values = msgspec.structs.asdict(resolve_algorithm(config))
        values |= {"download_bits": self.download_bits, "quantizer": "peak"}  # Up to 0.3.0, no quantizer is stored.
        stored = {name: self.settings.get(f"algorithm.{name}", value) for name, value in values.items()}
        return ResolvedSettings(**stored)


def resolve_algorithm(config: Config) -> ResolvedSettings:
    """Returns the settings with which a new run would start."""
    run = config.run
    return resolve_settings(
        config.algorithm,
        worker_count=config.worker_count,
        round_count=run.rounds,
        local_steps=run.local_steps,
        shard_sizes=config.shard_sizes,
    )


def _flatten_settings(run: RunSettings, algorithm: AlgorithmSettings) -> dict[str, Any]:
    values = {f"algorithm.{name}": value for name, value in msgspec.structs.asdict(algorithm).items()}
    return {"run.rounds": run.rounds, "run.local_steps": run.local_steps} | values


def get_fixed_settings(config: Config) -> dict[str, Any]:
    """Returns the cluster file's settings that must not change during a run, by field name."""
    return _flatten_settings(config.run, config.algorithm)


def compute_settings_hash(settings: dict[str, Any]) -> str:
    """Returns a record's `config_hash` for a result of `get_fixed_settings`."""
    return compute_hash(msgspec.json.encode(settings, order="sorted"))


def resolve_fixed_settings(config: Config) -> dict[str, Any]:
    """Returns the `settings` of a new run's manifest: the fixed settings, with a value for each "auto"."""
    return _flatten_settings(config.run, resolve_algorithm(config))


class AttemptId(NamedTuple):
    """Names one attempt to commit a round."""

    round: int
    attempt: str


class Commit(Struct, frozen=True, kw_only=True):
    """The part of a record that workers may see: all that is needed to derive the round's model from its parent."""

    round: int
    attempt: str
    parent_hash: str
    """The `model_hash` of the previous round; empty in round 0."""
    parent_attempt: str = ""
    """Distinguishes two attempts that gave the same model."""
    model_hash: str
    aggregate_hashes: tuple[str, ...] = ()
    outer_rate: float = 0.0
    outer_momentum: float = 0.0
    spread: float = 0.0
    schedule_round: int = 0
    """The completed rounds of the schedule. Skips for `finish_by` put it ahead of `round`, and calibrations behind."""
    next_local_steps: int | None = None
    """The steps of the next round, if `finish_by` leaves no time for `run.local_steps`."""
    is_final: bool = False
    rebased_layers: RebasedLayers | None = None
    """Present in a calibration round, which makes no outer step."""
    batch_norm: BatchNormState | None = None
    """None if no layer trains on the fleet's statistics. Releases up to 0.2.3 stored none."""
    correction_factor: float = 1.0
    """The factor by which each sealed worker scales its drift correction before it absorbs this round's aggregate."""
    average_keys: AverageKeys | None = None
    """None unless a worker has found an undeclared moving average."""
    parameter_bounds: TensorBounds = ()
    """See `OuterCoefficients.bounds`. Releases up to 0.8.0 stored none."""

    @property
    def id(self) -> AttemptId:
        """The round and the attempt."""
        return AttemptId(self.round, self.attempt)

    @property
    def skipped_round_count(self) -> int:
        """The number of commits by which `finish_by` has shortened the run so far."""
        return max(self.schedule_round - self.round, 0)

    @property
    def outer_coefficients(self) -> OuterCoefficients:
        """The coefficients of the round's outer step."""
        return OuterCoefficients(self.outer_rate, self.outer_momentum, self.rebased_layers, self.parameter_bounds)


class SealedContribution(Struct, frozen=True, array_like=True):
    """One member of a round's sealed set. `steps` and `train_seconds` are the worker's own claims."""

    worker: int
    steps: int
    train_seconds: float
    trust: float
    """The fraction of its nominal weight that the rule gave the contribution, from 0 (filtered) to 1."""
    nonce: str = ""
    """Identifies which of the worker's contributions was sealed."""
    lowest_trust: float | None = None
    """The lowest `trust` in any tensor. Releases up to 0.2.3 stored none."""
    clipped_step_count: int = 0
    """The worker's claim of how many of its steps it clipped as outliers."""


class PauseTotals(Struct, frozen=True):
    """The median worker's pauses between its steps, in all rounds so far."""

    seconds: float = 0.0
    longest_seconds: float = 0.0
    """The largest total in any one round."""
    step_count: int = 0
    """The median worker's steps in the same rounds."""

    def add_round(self, seconds: float, step_count: int) -> "PauseTotals":
        """Returns the totals after one more round."""
        longest_seconds = max(self.longest_seconds, round(seconds, 3))
        return PauseTotals(round(self.seconds + seconds, 3), longest_seconds, self.step_count + step_count)


NO_PAUSES = PauseTotals()


class Record(Struct, frozen=True, kw_only=True, omit_defaults=True):
    """A committed round."""

    commit: Commit
    config_hash: str
    committed_at: float
    """Unix time on the coordinator's clock, for reports only."""
    quorum: int = 0
    contributors: tuple[int, ...] = ()
    """The workers with non-zero weight: at least `quorum` of them."""
    sealed: tuple[SealedContribution, ...] = ()
    refusals: dict[int, str] = {}
    """The last reason for each worker that was refused and is not in `sealed`."""
    earlier_nonces: dict[int, str] = {}
    """For each worker that is not in `sealed`, the nonce of its newest contribution in an earlier round."""
    revoked: tuple[int, ...] = ()
    """The indices whose host is revoked or convicted. An index is removed when another host takes it over."""
    revocations: tuple[Revocation, ...] = ()
    """The revoked hosts. Releases up to 0.2.3 stored only `revoked`; see `get_revocations`."""
    next_deadline_seconds: float | None = None
    pauses: PauseTotals = NO_PAUSES
    """The script's pauses up to this round. Releases up to 0.2.3 stored none."""
    audit_events: tuple[AuditEvent, ...] = ()
    unaudited_workers: tuple[int, ...] = ()
    """Workers whose shard has had no auditor for so long that the run is degraded."""
    metrics: dict[str, MetricSummary] = {}
    """Summaries of the values that the sealed workers passed to `log_metrics`."""
    classes: tuple[ClassEntry, ...] = ()
    """The workers' agreed class names that this round's leader has not recorded yet. Evaluators compare with them."""
    manifest: Manifest | None = None
    """Present in round 0."""
    membership: Membership | None = None
    """The membership of this round. Release 0.1.0 stored none."""
    previous_replicas: tuple[str, ...] = ()
    """The old replicas, if this round changes them. The round is then also stored on a majority of the old set."""
    generation: int = 0
    """The generation of the operator's newest `Resumption` before this round, or 0."""

    @property
    def excluded_workers(self) -> set[int]:
        """The indices that no host could use in this round: the revoked and the drained ones."""
        roster = self.membership.roster if self.membership else None
        return {*self.revoked, *(roster.drained_indices if roster else ())}

    def get_revocations(self) -> frozenset[Revocation]:
        """Returns every revocation up to this round."""
        has_roster = self.membership and self.membership.roster  # `revoked` then has the convicted hosts' indices too.
        return frozenset(self.revocations if has_roster else self.revocations or self.revoked)

    @property
    def position(self) -> tuple[int, int]:
        """Orders records. A record from after a resumption supersedes any that the resumption discarded."""
        return self.generation, self.round

    @property
    def round(self) -> int:
        """The round number."""
        return self.commit.round

    def get_move_count(self, name: str) -> int:
        """Returns the `move_count` with which the server `name` took part in this round."""
        servers = (*self.membership.servers, *self.membership.leaving_replicas) if self.membership else ()
        return next((spec.move_count for spec in servers if spec.name == name), 0)

    @property
    def filtered(self) -> list[int]:
        """The workers of the sealed set that got no weight."""
        return [member.worker for member in self.sealed if member.trust == 0]


class Resumption(Struct, frozen=True):
    """The operator's final decision to continue from `last_round`, which is -1 to start anew."""

    generation: int
    """Identifies the decision. It exceeds every generation known at that time by a random amount."""
    last_round: int
    head_generation: int = 0
    """The generation of the record of `last_round`."""
    superseded: frozenset[int] | None = None
    """The generations that this decision replaces. Earlier releases stored none, and replaced every smaller one."""

    def supersedes(self, generation: int) -> bool:
        """Returns whether this decision is known to be newer than that of `generation`."""
        if self.superseded is None or generation == 0:
            return generation < self.generation
        return generation in self.superseded

    def knows_generation(self, generation: int) -> bool:
        """Returns whether `generation` is this decision's, or is superseded by it."""
        return generation == self.generation or self.supersedes(generation)

    def discards_record(self, record: Record | None) -> bool:
        """Returns whether `record` predates this decision, and is neither its `last_round` nor an ancestor of it."""
        return record is not None and self.discards_position(*record.position)

    def discards_position(self, generation: int, round_number: int) -> bool:
        """Returns `discards_record` for a record with this position."""
        return self.supersedes(generation) and (round_number > self.last_round or generation > self.head_generation)

    def add_superseded(self, generations: Iterable[int]) -> "Resumption":
        """Returns a copy of this decision that also supersedes `generations`."""
        known = frozenset(generations)
        if all(map(self.knows_generation, known)):
            return self
        return msgspec.structs.replace(self, superseded=known.union(self.superseded or ()) - {0, self.generation})


NO_RESUMPTION = Resumption(0, -1)


class RoundTimings(Struct, frozen=True, kw_only=True):
    """The durations of a round's phases. Stored without fsync after the commit, so a crash can lose them."""

    round: int
    worker_count: int
    collect_seconds: float
    """From the previous commit to the seal."""
    weigh_seconds: float
    reduce_seconds: float
    """Summing, exchanging between sites and storing on a majority of replicas."""
    commit_seconds: float
    sync_seconds: float | None
    """From the last contributor's last step until 95% of the live workers had verified the commit."""
    discarded_seconds: float
    """Training time of the workers whose work did not reach the commit."""
    site_bytes: dict[str, int]
    """Payload bytes that left each site."""
    attempt: str = ""
    """The attempt of the round's commit. Releases up to 0.2.0 stored none."""
