"""Finds the planned rounds, steps and data that a run left out. journal/run-outcome.md explains the threshold.

Sites that are absent because their workers send invalid contributions, or are revoked or drained, cause only a warning
if they have at most f workers together. So do contributions with under half of `local_steps` on average.
"""

from dataclasses import dataclass
from itertools import pairwise
from statistics import median_high

from pullpush.algorithm.settings import AlgorithmSettings
from pullpush.inspection.audits import describe_unaudited_workers, format_indices
from pullpush.inspection.oscillation import describe_oscillation
from pullpush.inspection.run_statistics import RunStatistics, describe_left_out_workers

_MAX_MISSING_FRACTION = 0.5
_MIN_STEP_FRACTION = 0.25
# A second replay takes a few rounds, so any run can end before the newest accusation is decided.
_MAX_REPLAY_ROUND_COUNT = 10
_INVALID_REASONS = ("non-finite", "inconsistent", "wrong-parent", "wrong-run", "wrong-size", "wrong-steps")


@dataclass(frozen=True)
class Shortfall:
    """A part of the schedule or of the data that the model was not trained on."""

    message: str
    is_severe: bool = False
    """Whether the run counts as degraded, so that `demo`, `run` and `wait` exit with a non-zero code."""


def _find_faulty_sites(statistics: RunStatistics, byzantine_fraction: float) -> set[str]:
    """Returns the sites whose workers are all excluded or mostly sent invalid contributions, if at most f in total."""
    sites = statistics.worker_sites
    faulty_sites = set(sites)
    excluded = statistics.records[-1].excluded_workers
    for index, (site, totals) in enumerate(zip(sites, statistics.worker_totals, strict=True)):
        invalid_count = sum(totals.reasons[reason] for reason in _INVALID_REASONS)
        if index not in excluded and invalid_count <= _MAX_MISSING_FRACTION * totals.round_count:
            faulty_sites.discard(site)
    byzantine_count = AlgorithmSettings(byzantine_fraction=byzantine_fraction).get_byzantine_count(len(sites))
    return faulty_sites if sum(site in faulty_sites for site in sites) <= byzantine_count else set()


def _find_sites_without_contributions(statistics: RunStatistics) -> set[str]:
    """Returns the sites that still have workers in use, and are in no round's sealed set."""
    sites = statistics.worker_sites
    excluded = statistics.records[-1].excluded_workers
    sealed_sites = {sites[member.worker] for record in statistics.rounds for member in record.sealed}
    return {site for index, site in enumerate(sites) if index not in excluded} - sealed_sites


def _count_accused_rounds(statistics: RunStatistics, accused_workers: list[int]) -> int:
    """Returns the number of rounds since the oldest open accusation of `accused_workers` was committed."""
    verdict_rounds = {event.worker: record.round for record in statistics.records for event in record.audit_events}
    first_round = min(verdict_rounds[worker] for worker in accused_workers)
    return sum(record.round >= first_round for record in statistics.rounds)


def find_shortfalls(statistics: RunStatistics) -> list[Shortfall]:
    """Returns the skipped rounds, the shortened rounds, the absent sites and the workers left out at the end."""
    manifest = statistics.records[0].manifest
    settings = manifest.settings if manifest else {}
    round_count = len(statistics.rounds)
    shortfalls = [Shortfall(message, is_severe=True) for message in describe_oscillation(statistics)]
    if skipped_count := statistics.skipped_round_count:
        planned_count = settings.get("run.rounds", round_count + skipped_count)
        message = f"{skipped_count} of {planned_count} rounds were skipped for finish_by"
        shortfalls.append(Shortfall(message, skipped_count > _MAX_MISSING_FRACTION * planned_count))
    local_steps = settings.get("run.local_steps", 0)
    if 0 < statistics.mean_step_count < (1 - _MAX_MISSING_FRACTION) * local_steps:
        message = f"contributions had {statistics.mean_step_count:.0f} of {local_steps} local steps on average"
        shortfalls.append(Shortfall(message))
    # The steps that finish_by ordered for each round that trained. None means all.
    orders = [
        (parent.commit.next_local_steps, index)
        for index, (parent, record) in enumerate(pairwise(statistics.records), 1)
        if record.commit.rebased_layers is None
    ]
    # A round that was not shortened shows how many steps a fixed deadline allows.
    full_round = next((statistics.records[index] for steps, index in orders if steps is None), None)
    full_steps = median_high([member.steps for member in full_round.sealed] or [0]) if full_round else local_steps
    ordered_count = sum(min(steps or full_steps, full_steps) for steps, _ in orders)
    planned_step_count = (len(orders) + skipped_count) * full_steps
    if ordered_count < _MIN_STEP_FRACTION * planned_step_count:
        message = f"finish_by left {ordered_count / planned_step_count:.0%} of the planned steps"
        shortfalls.append(Shortfall(message, is_severe=True))
    if membership := statistics.records[-1].membership:
        member_sites = {site for site, _ in membership.site_runs}
        if added_sites := statistics.known_sites[membership.worker_count :]:
            message = (
                f"the run never admitted {len(added_sites)} workers of the cluster file, because no majority of the "
                "replicas had them in their files"
            )
            shortfalls.append(Shortfall(message, is_severe=not member_sites.issuperset(added_sites)))
    if (audits := statistics.audits) and audits.unaudited_workers:
        shortfalls.append(Shortfall(describe_unaudited_workers(audits), is_severe=True))
    elif audits and round_count and not any(audits.verified_rounds):
        shortfalls.append(Shortfall("no worker has passed an audit, so none is verified"))
    if audits and audits.accused_workers and statistics.records[-1].commit.is_final:
        message = f"a replay of {format_indices(audits.accused_workers)} differed, and no second replay decided why"
        max_round_count = max(_MAX_REPLAY_ROUND_COUNT, _MAX_MISSING_FRACTION * round_count)
        is_severe = _count_accused_rounds(statistics, audits.accused_workers) > max_round_count
        shortfalls.append(Shortfall(message, is_severe))
    if audits and (unreplaced := sorted(set(audits.convicted_workers).intersection(statistics.records[-1].revoked))):
        shortfalls.append(Shortfall(f"no spare took over the data of the convicted {format_indices(unreplaced)}"))
    faulty_sites = _find_faulty_sites(statistics, settings.get("algorithm.byzantine_fraction", 0.0))
    missing_sites = _find_sites_without_contributions(statistics)
    for site, absent_count in statistics.absent_round_counts.items():
        if absent_count:
            message = f"site {site} was absent from {absent_count} of {round_count} rounds"
            is_severe = absent_count > _MAX_MISSING_FRACTION * round_count or site in missing_sites
            shortfalls.append(Shortfall(message, is_severe and site not in faulty_sites))
    return shortfalls + list(map(Shortfall, describe_left_out_workers(statistics.find_left_out_workers())))
