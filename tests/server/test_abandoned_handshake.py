"""OTHER-28: a reset TLS handshake that nobody awaits any longer is not logged as an unhandled error."""

import contextlib

import pytest

from pullpush.concurrency import create_event_loop


@pytest.mark.parametrize(("error_type", "is_logged"), [(ConnectionResetError, False), (ValueError, True)])
def test_unread_error_of_a_future_is_logged_unless_it_is_a_reset(caplog, error_type, is_logged):
    with contextlib.closing(create_event_loop()) as loop:
        loop.create_future().set_exception(error_type("unread error"))
    assert ("unread error" in caplog.text) == is_logged
