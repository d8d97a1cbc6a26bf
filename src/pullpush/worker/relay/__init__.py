"""A group of workers downloads an aggregate once, and exchanges its pieces. Read `group.py` first.

Any worker may be hostile, so a piece counts only if it has the aggregator's hash. See journal/download-relay.md.
"""
