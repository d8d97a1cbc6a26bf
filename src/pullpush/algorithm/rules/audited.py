"""The `audited` rule, as the aggregators and the workers see it. algorithm/audit/ computes its weights."""

from pullpush.algorithm.kernels import Floats
from pullpush.algorithm.rules.interface import AggregationRule, RuleInputs, RuleResult


class AuditedRule(AggregationRule):
    """Weights by the capped shard sizes, and relies on replays to remove attackers."""

    version = 2
    caps_shard_weights = True

    def compute_weights(self, inputs: RuleInputs, state: Floats) -> RuleResult:
        raise TypeError("the weights of rule 'audited' depend on verdicts; call algorithm.audit.weights.weigh_round")
