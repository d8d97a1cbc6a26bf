"""One attempt to commit a round: pure functions from a sealed set to weights, orders and a record."""

import secrets
import time
from collections import Counter
from collections.abc import Mapping
from functools import cached_property
from statistics import median_low
from typing import Any

import numpy as np
from numpy.typing import NDArray

from pullpush.algorithm.kernels import Bytes, Floats
from pullpush.algorithm.outer.interface import OuterCoefficients
from pullpush.algorithm.rules import create_rule
from pullpush.algorithm.rules.interface import EMPTY_RULE_STATE, RuleInputs, RuleResult
from pullpush.algorithm.shard_weights import compute_shard_weights
from pullpush.algorithm.sketch import TENSOR_SKETCH_SIZE
from pullpush.config import Config
from pullpush.protocol.average_keys import add_reports
from pullpush.protocol.messages import Placement, PrepareReply, PrepareRequest, ReducePlan, StateDelta
from pullpush.protocol.parameter_bounds import select_bounds
from pullpush.protocol.records import (
    FIRST_VERSION_WITH_BOUNDS,
    AttemptId,
    Commit,
    Record,
    SealedContribution,
    compute_settings_hash,
    get_fixed_settings,
)
from pullpush.protocol.training_metrics import summarize_metrics
from pullpush.server.aggregator.reduction import create_reduction
from pullpush.server.coordinator.audits import history
from pullpush.server.coordinator.audits.weighing import AuditedWeights, SealedAudits
from pullpush.server.coordinator.batch_norm_votes import BatchNormVotes
from pullpush.server.coordinator.pacing import Pace
from pullpush.server.coordinator.round_state import Contribution, estimate_deadline
from pullpush.server.coordinator.rule_state import RuleState
from pullpush.server.state_delta import create_delta
from pullpush.storage.model_state import Slicing


def create_attempt_id(epoch: int) -> str:
    """Returns a new id. The random part keeps it unique even if the commit log was rolled back."""
    return f"{epoch}-{secrets.token_hex(6)}"


def compute_config_hash(config: Config) -> str:
    """Returns the hash of the settings that a run fixes."""
    return compute_settings_hash(get_fixed_settings(config))


def _stack_rows(rows: list[NDArray[Any]]) -> NDArray[Any]:
    """Like `np.stack`, which releases the GIL for each row and then waits for the event loop to give it back."""
    stacked = np.empty((len(rows), *rows[0].shape), rows[0].dtype)
    for target, row in zip(stacked, rows, strict=True):
        target.data.cast("B")[:] = row.data.cast("B")
    return stacked


class Attempt:
    """An immutable set of sealed contributions, with their weights. If a slice is lost, a new attempt replaces it.

    The constructor raises RunFailedError if the workers' inputs do not suit the model's BatchNorm layers.
    """

    def __init__(
        self,
        config: Config,
        slicing: Slicing,
        attempt_id: str,
        parent: Record,
        placement: Placement,
        contributions: Mapping[int, Contribution],
        rule_state: Bytes | SealedAudits,
        pace: Pace,
    ) -> None:
        self.id = attempt_id
        self.round = parent.round + 1
        self.placement = placement
        self.sealed = dict(sorted(contributions.items()))
        self.state_relays: Mapping[str, str] = {}
        """By replica: the peer from which it fetches the rule's state."""
        self._config = config
        self._slicing = slicing
        self._parent = parent
        self._rule = create_rule(config.algorithm)

        workers = np.array(list(self.sealed))
        members = self.sealed.values()
        inputs = RuleInputs(
            workers=workers,
            worker_count=config.worker_count,
            sketches=_stack_rows([member.sketch for member in members]),
            squared_norms=_stack_rows([member.squared_norms for member in members]),
            tensor_sketches=_stack_rows([member.tensor_sketches for member in members]),
            shard_weights=compute_shard_weights(config.algorithm, np.array(config.shard_sizes))[workers],
            step_fractions=np.array([member.header.steps for member in members]) / config.run.local_steps,
            max_filtered_count=min(2 * config.byzantine_count, config.undrained_count - config.quorum),
            model_norm=median_low(member.header.model_norm for member in members),
        )
        weightless = rule_state.weightless if isinstance(rule_state, SealedAudits) else set()
        reports = {
            worker: member.header.batch_norm for worker, member in self.sealed.items() if worker not in weightless
        }
        self._votes = BatchNormVotes(
            slicing.batch_norm_layers,
            parent.commit.batch_norm,
            reports,
            config.byzantine_count,
            has_trained=parent.commit.schedule_round > 0,
        )
        schedule_round = self._votes.position_schedule(pace.schedule_round, config.run)
        self._pace = Pace(schedule_round, pace.next_local_steps, pace.pauses)
        self.audited: AuditedWeights | None = None
        result = self._run_rule(inputs, rule_state)
        if result is None:
            fractions = np.isin(workers, list(reports)).astype(np.float64)
            weights = np.broadcast_to(fractions[:, None] / len(reports), inputs.squared_norms.shape).astype(np.float32)
            self.rule_result = RuleResult(weights, fractions, parent.commit.spread, EMPTY_RULE_STATE)
            self._coefficients = OuterCoefficients(0.0, 0.0, self._votes.list_rebased_layers())
        else:
            self.rule_result = result
            self._coefficients = slicing.outer_optimizer.compute_coefficients(
                slicing.manifest.get_algorithm(config), schedule_round, config.run.rounds
            ).damp_step(result.rate_factor, step_factor=result.step_factor, momentum_factor=result.momentum_factor)
        if result is not None and slicing.manifest.format_version >= FIRST_VERSION_WITH_BOUNDS:
            reported_bounds = [self.sealed[worker].header.parameter_bounds for worker in reports]
            bounds = select_bounds(reported_bounds, config.byzantine_count, slicing.layout)
            self._coefficients = self._coefficients._replace(bounds=bounds)
        has_weight = self.rule_result.weights.any(axis=1)
        self.contributors: list[int] = workers[has_weight].tolist()
        self._weights = self.rule_result.weights[has_weight]

    def _run_rule(self, inputs: RuleInputs, state: Bytes | SealedAudits) -> RuleResult | None:
        """Returns the rule's result, or None in a calibration round, which applies no update."""
        if isinstance(state, SealedAudits):
            self.audited = state.weigh_round(
                inputs, self._pace.schedule_round, is_calibration=self._votes.is_calibration
            )
            return self.audited.result
        return None if self._votes.is_calibration else self._rule.compute_weights(inputs, state.view(np.float32))

    def create_rule_state(self, parent: RuleState, generation: int) -> RuleState:
        """Returns the rule's state to store with this attempt. Call it only once, since it rounds the rule's sums."""

        def list_sums(state: Bytes) -> list[Floats]:
            return history.list_sums(state) if self.audited else self._rule.list_sums(state.view(np.float32))

        if self.audited:
            content = self.audited.history.encode(generation, self.round)
        else:
            content = parent.content.copy() if self._votes.is_calibration else self.rule_result.state.view(np.uint8)
        delta = create_delta(parent.attempt_id, parent.content, content, list_sums)
        next_history = self.audited.history.adopt_sums(content) if self.audited else None
        return RuleState(AttemptId(self.round, self.id), content, delta, next_history)

    @cached_property
    def reduce_orders(self) -> list[tuple[str, ReducePlan]]:
        """The name and the plan of every aggregator that sums, owns or serves a slice."""
        orders = []
        for index in self._slicing.indices:
            owner = self.placement.owners[index]
            locations = [self.sealed[worker].locations[index] for worker in self.contributors]
            sources = sorted({name for name, _ in locations})
            weights = self._weights[:, self._slicing.get_tensor_range(index)]
            has_statistics = self._slicing.batch_norm_layers and self._slicing.get_channel(index)
            statistics = self._votes.plan_statistics(self.contributors, len(sources)) if has_statistics else None
            for name in {owner, *sources, *(names[index] for names in self.placement.sites.values())}:
                rows = [row for row, (holder, _) in enumerate(locations) if holder == name]
                plan = ReducePlan(
                    round=self.round,
                    attempt=self.id,
                    slice_index=index,
                    owner=owner,
                    sources=sources,
                    contributor_count=len(self.contributors),
                    byzantine_count=self._config.byzantine_count,
                    tokens=[locations[row][1] for row in rows],
                    weights=weights[rows].tobytes(),
                    statistics=statistics and statistics.select_rows(rows),
                )
                orders.append((name, plan))
        return orders

    def plan_preparation(self, replica: str) -> PrepareRequest:
        """Returns the prepare request for `replica`."""
        site = self._config.servers[replica].site if replica in self._config.servers else ""
        return PrepareRequest(
            parent=self._parent,
            attempt=self.id,
            aggregators=self.placement.sites.get(site, self.placement.owners),
            outer_coefficients=self._coefficients,
        )

    def create_record(self, reply: PrepareReply, refusals: Mapping[int, str], revoked: frozenset[int]) -> Record:
        """Returns the record to commit, once a majority of replicas has given `reply`."""
        parent = self._parent.commit
        run = self._config.run
        next_steps = self._pace.next_local_steps
        headers = [member.header for member in self.sealed.values()]
        average_keys = {worker: member.header.average_keys for worker, member in self.sealed.items()}
        commit = Commit(
            round=self.round,
            attempt=self.id,
            parent_hash=parent.model_hash,
            parent_attempt=parent.attempt,
            model_hash=reply.model_hash,
            aggregate_hashes=reply.aggregate_hashes,
            outer_rate=self._coefficients.rate,
            outer_momentum=self._coefficients.momentum,
            spread=self.rule_result.spread,
            schedule_round=self._pace.schedule_round,
            next_local_steps=next_steps if next_steps < run.local_steps else None,
            is_final=self._pace.schedule_round >= run.rounds,
            rebased_layers=self._coefficients.rebased_layers,
            parameter_bounds=self._coefficients.bounds,
            batch_norm=self._votes.create_next_state(self.contributors),
            correction_factor=self.audited.correction_factor if self.audited else 1.0,
            average_keys=add_reports(parent.average_keys, average_keys, self._config.byzantine_count),
        )
        fractions, lowest_fractions = self.rule_result.weight_fractions, self.rule_result.lowest_weight_fractions
        lowest_fractions = fractions if lowest_fractions is None else lowest_fractions
        sealed = (
            SealedContribution(
                worker,
                member.header.steps,
                round(member.header.train_seconds, 4),
                float(f"{weight_fraction:.3g}"),
                member.header.nonce,
                float(f"{lowest_fraction:.3g}"),
                min(member.header.clipped_step_count, member.header.steps),
            )
            for (worker, member), weight_fraction, lowest_fraction in zip(
                self.sealed.items(), fractions.tolist(), lowest_fractions.tolist(), strict=True
            )
        )
        reports = {worker: member.header.metrics for worker, member in self.sealed.items()}
        return Record(
            commit=commit,
            config_hash=compute_config_hash(self._config),
            committed_at=time.time(),
            quorum=self._config.quorum,
            contributors=tuple(self.contributors),
            sealed=tuple(sealed),
            refusals={worker: reason for worker, reason in sorted(refusals.items()) if worker not in self.sealed},
            revoked=tuple(sorted(revoked)),
            pauses=self._pace.pauses,
            metrics=summarize_metrics(reports, self._config.worker_sites, self._config.byzantine_count),
            audit_events=self.audited.events if self.audited else (),
            unaudited_workers=self.audited.unaudited_workers if self.audited else (),
            next_deadline_seconds=estimate_deadline(headers, next_steps - (parent.next_local_steps or run.local_steps)),
        )

    def count_site_bytes(self, leader_site: str, delta: StateDelta) -> dict[str, int]:
        """Returns the payload bytes that leave each site: slices, sums, aggregates, sketches and the rule's state."""
        config = self._config
        slicing = self._slicing
        algorithm = slicing.manifest.get_algorithm(config)
        totals = Counter[str]()
        sites = {name: server.site for name, server in config.servers.items()}

        def add_transfer(source_site: str, target_site: str, size: int) -> None:
            totals[source_site] += size if source_site != target_site else 0

        for name, plan in self.reduce_orders:
            index = plan.slice_index
            add_transfer(sites[plan.owner], sites[name], slicing.get_aggregate_size(index))
            add_transfer(sites[name], sites[plan.owner], create_reduction(algorithm, slicing, plan, []).site_sum_size)
        replica_sites = [replica.site for replica in config.get_servers("replica")]
        worker_counts = Counter(config.worker_sites[worker] for worker in self.sealed)
        for site, names in self.placement.sites.items():
            for index, name in enumerate(names):
                target = sites[self.placement.get_upload_target(site, index)]
                add_transfer(
                    site, target, worker_counts[site] * slicing.get_payload_size(index, config.algorithm.upload_bits)
                )
                if tensor_count := slicing.get_tensor_range(index).stop - slicing.get_tensor_range(index).start:
                    receipt_size = 2 * self._rule.sketch_size + tensor_count * (2 * TENSOR_SKETCH_SIZE + 12)
                    add_transfer(target, leader_site, worker_counts[site] * receipt_size)
                add_transfer(
                    sites[name],
                    site,
                    (worker_counts[site] + replica_sites.count(site)) * slicing.get_aggregate_size(index),
                )
        for replica in config.get_servers("replica"):
            add_transfer(sites.get(self.state_relays.get(replica.name, ""), leader_site), replica.site, delta.size)
        return dict(totals)
