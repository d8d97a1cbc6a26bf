"""Detects two live processes with the same worker index. See journal/duplicate-workers.md.

A new subscription always replaces the previous one, so a restarted worker never waits for its predecessor. Only a live
predecessor reads REPLACED_CLOSE_CODE. It subscribes again at RECLAIM_PATH, and the other process then reads
DUPLICATE_CLOSE_CODE. A worker never reads from a connection that it abandoned, so it cannot be its own duplicate. Only
the leader sends DUPLICATE_CLOSE_CODE: a standby may see the two processes in the opposite order, and would end the
wrong process.
"""

from pullpush.protocol import routes

SUBSCRIBE_PATH = routes.SUBSCRIBE.get_path()
RECLAIM_PATH = routes.SUBSCRIBE.get_path("reclaim")
REPLACED_CLOSE_CODE = 4001
DUPLICATE_CLOSE_CODE = 4002
"""The reason in the close frame is the network address of the other process."""
