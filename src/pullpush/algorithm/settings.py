"""The `[algorithm]` table of the cluster file."""

from typing import TYPE_CHECKING, Annotated, Literal

from msgspec import Meta, Struct

from pullpush.algorithm.rules import RULES

if TYPE_CHECKING:
    Rule = str
else:
    Rule = Literal[*RULES]
UploadBits = Literal[4, 8, 32]
DownloadBits = Literal[3, 4, 8, 32]
Quantizer = Literal["fitted", "peak"]
Fraction = Annotated[float, Meta(ge=0, le=1)]
SecondMoment = Literal["feature", "tensor", "output", "element"]
Auto = Literal["auto"]
AUTO: Auto = "auto"
"""A placeholder for a value that round 0 derives from the size of the run: see defaults.py."""


class AlgorithmSettings(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Hyperparameters of the method; docs/algorithm.md explains each."""

    # Aggregation
    rule: Rule = "spectral"
    byzantine_fraction: Annotated[float, Meta(ge=0, le=0.25)] = 0.1
    max_shard_weight: Annotated[float, Meta(ge=1, le=1e6)] = 1.25
    """Limit of a shard's weight, as a multiple of the mean weight, since the attackers may hold the largest shards."""

    # Outer step
    outer_rate: Annotated[float, Meta(gt=0, le=10)] | Auto = AUTO
    outer_momentum: Annotated[float, Meta(ge=0, lt=1)] | Auto = AUTO

    # Consensus step
    pull: Fraction = 0.9
    push: Fraction = 0.05
    drift_gain: Fraction | Auto = AUTO
    drift_decay: Fraction | Auto = AUTO

    # Local training
    batch_norm: Literal["fleet", "local"] = "fleet"
    """Whose statistics BatchNorm layers train on. "local" leaves the layers as they are, which saves a few percent of a
    step, suits IID shards and costs up to 30 points under label skew: see journal/fleet-batch-norm.md."""
    second_moment: SecondMoment | Auto = AUTO
    """The granularity of Adam's second moment: per tensor, per tensor in the output layer only, or per element.
    "tensor" gains up to 6 points under label skew, and costs a transformer up to 1.3: see journal/outer-gain.md.
    "feature" is "tensor", but with a scale per feature in an input layer with rare features.
    """

    # Encoding
    upload_bits: UploadBits = 4
    download_bits: DownloadBits | Auto = AUTO
    """The encoding of the aggregate, and of the sums between sites."""

    def get_byzantine_count(self, worker_count: int) -> int:
        """Returns f, the number of Byzantine workers to tolerate."""
        return int(self.byzantine_fraction * worker_count + 1e-9)


class ResolvedSettings(AlgorithmSettings, frozen=True, kw_only=True):
    """The settings with which a run trains. None of them is "auto"."""

    outer_rate: float
    outer_momentum: float
    drift_gain: float
    drift_decay: float
    second_moment: SecondMoment
    download_bits: DownloadBits
    quantizer: Quantizer = "fitted"
    """The quantizer for codes under 8 bits. Runs of releases up to 0.3.0 keep "peak", and have no error feedback on
    servers.
    """

    @property
    def site_sum_bits(self) -> int:
        """Encoding of the sums that cross site links."""
        return self.download_bits if self.quantizer == "fitted" else max(self.download_bits, 8)

    @property
    def has_sum_feedback(self) -> bool:
        """Whether each aggregator adds the quantization error of a sum to its sum of the next round."""
        return self.quantizer == "fitted" and self.download_bits < 8
