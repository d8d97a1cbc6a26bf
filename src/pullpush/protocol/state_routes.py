"""The requests that pass a state through the leader. Their arguments are those of STORE_STATE."""

from pullpush.protocol.routes import Route

RELAY_STATE = Route("relay-state", ("worker",))
"""Like STORE_STATE, for a worker that cannot reach the auditor. The body becomes the reply to FETCH_STATE."""
FETCH_STATE = Route("fetch-state", ("auditor",))
"""Waits for the worker's RELAY_STATE."""
