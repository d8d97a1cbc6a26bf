"""The rule's state as the replicas store it."""

from dataclasses import dataclass, field

import numpy as np

from pullpush.algorithm.kernels import Bytes
from pullpush.protocol.messages import StateDelta
from pullpush.protocol.records import AttemptId
from pullpush.server.coordinator.audits.history import AuditHistory


@dataclass(frozen=True)
class RuleState:
    """The rule's state after `attempt_id`. The default is the empty state, for round 1 or after all copies are lost."""

    attempt_id: AttemptId | None = None
    content: Bytes = field(default_factory=lambda: np.zeros(0, np.uint8))
    delta: StateDelta = field(default_factory=lambda: StateDelta(b""))
    """The delta from the previous state to `content`, if this leader has computed it."""
    history: AuditHistory | None = None
    """In an audited run: the decoded `content`, if this leader has computed it."""
