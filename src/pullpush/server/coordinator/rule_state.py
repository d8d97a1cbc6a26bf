"""The rule's state as the replicas store it."""

from dataclasses import dataclass, field

import numpy as np

from pullpush.algorithm.audit.state import create_state, encode_state
from pullpush.algorithm.kernels import Bytes
from pullpush.errors import ConfigError
from pullpush.protocol.messages import StateDelta
from pullpush.protocol.records import AttemptId
from pullpush.server.coordinator.audits.history import AuditHistory

MAX_STATE_BYTES = 2**32 - 1
"""MessagePack's limit on a binary value, as which a replica receives the whole state."""


@dataclass(frozen=True)
class RuleState:
    """The rule's state after `attempt_id`. The default is the empty state, for round 1 or after all copies are lost."""

    attempt_id: AttemptId | None = None
    content: Bytes = field(default_factory=lambda: np.zeros(0, np.uint8))
    delta: StateDelta = field(default_factory=lambda: StateDelta(b""))
    """The delta from the previous state to `content`, if this leader has computed it."""
    history: AuditHistory | None = None
    """In an audited run: the decoded `content`, if this leader has computed it."""


def check_audit_state_size(worker_count: int, tensor_count: int) -> None:
    """Raises ConfigError if the audited rule's state would exceed MAX_STATE_BYTES."""
    empty_size, size = (len(encode_state(create_state(count, tensor_count))) for count in (0, 1))
    if worker_count > (max_count := (MAX_STATE_BYTES - empty_size) // (size - empty_size)):
        raise ConfigError(
            f"the audited rule's state holds at most {max_count:,} workers for {tensor_count:,} trainable tensors, "
            f"and the run has {worker_count:,}; use fewer workers, or merge or freeze tensors"
        )
