"""The `[algorithm]` table of the cluster file."""

from typing import TYPE_CHECKING, Annotated, Literal

from msgspec import Meta, Struct

from pullpush.algorithm.rules import RULES

if TYPE_CHECKING:
    Rule = str
else:
    Rule = Literal[*RULES]
UploadBits = Literal[2, 3, 4, 8, 32]
DownloadBits = Literal[3, 4, 8, 32]
Fraction = Annotated[float, Meta(ge=0, le=1)]
SecondMoment = Literal["tensor", "output", "element"]
Auto = Literal["auto"]
AUTO: Auto = "auto"
"""Stands for a value that round 0 derives from the size of the run: see defaults.py."""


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
    step_damping: Annotated[float, Meta(ge=0, lt=1)] | Auto = AUTO
    """The part of a local step that is undone in the stiffest directions: see damping.py."""
    batch_norm: Literal["fleet", "local"] = "fleet"
    """Whose statistics BatchNorm layers train on. "local" leaves the layers as they are, which saves a few percent of a
    step, suits IID shards and costs up to 30 points under label skew: see journal/fleet-batch-norm.md."""
    second_moment: SecondMoment | Auto = AUTO
    """What Adam keeps one scale for: each tensor, only the output layer's tensors, or each element as usual. "tensor"
    gains up to 6 points under label skew, and costs a transformer up to 1.3: see journal/outer-gain.md."""

    # Encoding
    upload_bits: UploadBits | Auto = AUTO
    download_bits: DownloadBits | Auto = AUTO
    """Also of the sums that cross site links."""

    def get_byzantine_count(self, worker_count: int) -> int:
        """Returns f, the number of Byzantine workers to tolerate."""
        return int(self.byzantine_fraction * worker_count + 1e-9)


class ResolvedSettings(AlgorithmSettings, frozen=True, kw_only=True):
    """The settings with which a run trains. None of them is "auto"."""

    outer_rate: float
    outer_momentum: float
    drift_gain: float
    drift_decay: float
    step_damping: float
    second_moment: SecondMoment
    upload_bits: UploadBits
    download_bits: DownloadBits
