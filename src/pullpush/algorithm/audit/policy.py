"""The parameters of the audited rule. journal/audit-rule.md has the measured effect of each."""

from msgspec import Struct


class AuditPolicy(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Constants that only the simulator varies. They are not settings of a run."""

    # Weights
    hold_score: float = 2.0
    """Above this score, a contribution keeps `(hold_score / score) ** 2` of its weight in that round."""
    warmup_round_count: int = 30
    """Until this round, `hold_score` is multiplied by `warmup_round_count / round_number`, twice unless an audit has
    failed, and suspects get `alert_suspect_share`. No honest bias has been verified yet, and a warm start learns a new
    class in these rounds.
    """
    warmup_margin: float = 2.0
    """In those rounds, unless an audit has failed, a pass of a bias above `hold_score` allows this multiple of it, and
    of the clip's limit. A new class's bias grows faster than auditors return to its holders.
    """
    max_reset_rate: float = 0.03
    """Above this moving average of resets per round, a worker keeps `(max_reset_rate / rate) ** 2` of its weight."""
    filters_tensors: bool = True
    tensor_exemption_round_count: int = 100
    """The rounds for which the tensor filter exempts a worker that has passed the audit of a filtered round."""
    final_round_fraction: float = 0.2
    max_final_round_count: int = 16
    """This fraction of the rounds, up to this count, is averaged unless the learning rate has decayed. A verdict takes
    about five rounds, and no later round repairs a false update there. `suspect_score` then replaces `hold_score`.
    """

    # Picks
    suspect_score: float = 1.3
    """Above this score, a round is pinned."""
    suspect_resemblance: float = 3.0
    """A round is also pinned if its resemblance to the workers that have failed an audit exceeds this value."""
    suspect_share: float = 0.25
    """The probability that a pick goes to the top suspect, if there is one."""
    alert_suspect_share: float = 0.8
    """Replaces `suspect_share` for `alert_round_count` rounds after a failed audit."""
    alert_round_count: int = 20
    size_share: float = 0.5
    """The fraction of the random picks that follows the shard sizes. The rest follows the capped weights."""
    max_pick_factor: float = 8.0
    """A worker's share of the random picks is multiplied by its score, up to this factor. A pinned round is
    predictable, so only a random pick finds the round in which a state was forged.
    """
    always_audited_weight: float = 0.1
    """The workers with a larger share of the weight get `dominant_share` of the random picks."""
    dominant_share: float = 0.5
    max_skipped_pick_factor: int = 4
    """A worker is picked once this multiple of the number of its auditor's workers has been audited in its place. Such
    picks are predictable, and the factor keeps them to a quarter of all audits.
    """
    replays_previous_round: bool = True
    """Whether a suspect's previous contribution is replayed too."""
    ranks_unclipped: bool = True
    """Whether a suspect's priority includes what the clip removed, and what its reported learning rate amplifies."""

    # Verdicts
    correction_tolerance: float = 0.05
    """The allowed error of the drift correction's effect on one update, in spreads, beyond the quantization error."""
    distrusts_resets: bool = True
    """Whether an audit raises no allowance soon after a reset, or after a missing state or a wrong correction."""
    probes_states: bool = True
    """Whether an audit raises an allowance only to the extent that a round from a cleared state has the same bias."""
    min_explained_fraction: float = 0.06
    """If a round from a cleared state has a smaller fraction of a suspect's bias, the suspect must reset. A forged
    state can last for ever and replays exactly, so no exact test exists. An honest worker keeps its weight meanwhile.
    """
    recovery_decay: float = 0.3
    """Multiplies every drift correction in each of the `recovery_round_count` rounds after a failed audit. The
    corrections have absorbed the attack, and would otherwise apply five times its size in later rounds. It does not
    apply if an auditor reads only one site: the honest workers' drift then hides attackers that remain for long.
    """
    recovery_round_count: int = 2
    clears_velocity: bool = True
    """Whether the round after a failed audit has less or no outer momentum. Most of an aggregate's effect is still in
    the velocity when its verdict arrives, so clearing the velocity undoes most of the recent rounds of all attackers,
    convicted or not.
    """
    alert_budget: float = 0.15
    """The progress that the failures of f workers can drop from the velocity in all, as a fraction of the run's rounds
    at the peak learning rate. It also scales the effect of `recovery_decay`.
    """
    restores_damping: bool = True
    """Whether the damping starts anew when a suspect loses its weight. It cannot tell an oscillation that attackers
    have driven from the fleet's own, and takes hundreds of rounds to recover.
    """
    quarantines_similar_workers: bool = True
    """Whether the f workers that most resemble the failed workers have no weight during an alert, until they pass an
    audit.
    """
    site_quarantine_progress: float = 0.7
    """From this fraction of the schedule on, an alert also quarantines the site with the most recent failures, if its
    auditors read no other site. They would need the rest of the run for f attackers. Earlier, honest rounds repair the
    damage, and a site's absence would cost more. See journal/bugs/accuracy-622-late-backdoor.md.
    """
    replaces_at_first_missing_state: bool = False
    """Whether a spare takes over at a worker's first missing state. This lowers the cost of a late backdoor with
    withheld states from 16 points to 6 at 64 workers: see journal/taking-back.md. Off by default, because each honest
    worker that loses a picked state would use up a spare.
    """
    replaces_irregular_workers: bool = True
    """Whether spares take over from workers that keep missing rounds or resetting."""
