# WRONG-30 (open): live replicas report damage as an outage

The tester of the operator's tools damaged the only copy of an aggregate, and `verify` and `archive` exited with 3, not 5. Servers answer every error with status 503, and `try_each` raises UnavailableError. A fix needs a distinct reply that survives a replica's failed repair from its peers. None was tried.

The expected failure is in tests/server/test_operator_changes.py.
