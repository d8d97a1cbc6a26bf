"""A worker that learns of a `resume` during a download raises that error, and reports no wrong download."""

from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from pullpush.errors import IntegrityError
from pullpush.protocol.records import Commit
from pullpush.worker.committed_model import CommittedModel


def test_resume_during_a_download_is_not_logged_as_a_wrong_download(caplog):
    error = IntegrityError("the operator resumed the run from before round 2")
    model = object.__new__(CommittedModel)
    model.commit = Commit(round=1, attempt="a", parent_hash="", model_hash="1")
    model._connection = SimpleNamespace(index=0, error=error, announcement=None, join_run=Mock(side_effect=error))
    model._consensus = model._thread = model._mark = Mock()
    model._replay_commits = Mock(side_effect=error)
    with pytest.raises(IntegrityError, match="the operator resumed"):
        model.advance_to(Commit(round=2, attempt="b", parent_attempt="a", parent_hash="1", model_hash="2"))
    assert not caplog.records
