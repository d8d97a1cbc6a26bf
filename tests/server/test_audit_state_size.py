"""OTHER-1230: a run whose audited state could not be sent is refused before round 0."""

from types import SimpleNamespace

import pytest

from pullpush import ConfigError
from pullpush.protocol.layout import MAX_TENSOR_COUNT, Layout, TensorSpec
from pullpush.server.coordinator import recovery
from pullpush.server.coordinator.rule_state import check_audit_state_size


def test_run_whose_state_exceeds_the_limit_of_a_message_is_refused(monkeypatch):
    layout = Layout(TensorSpec(str(index), "float32", (1,)) for index in range(MAX_TENSOR_COUNT))
    monkeypatch.setattr(recovery, "load_initial_model", lambda path: ({}, layout))
    config = SimpleNamespace(initial_model_path=None, algorithm=SimpleNamespace(rule="audited"), worker_count=4096)
    with pytest.raises(ConfigError, match=r"holds at most [\d,]+ workers for 20,000 trainable tensors"):
        recovery._create_first_record(config, None, 1, 0)
    check_audit_state_size(4096, 5000)
    check_audit_state_size(1024, MAX_TENSOR_COUNT)
