"""Fault injection, history recording and the checks of P1 to P4; see docs/fault-testing.md."""
