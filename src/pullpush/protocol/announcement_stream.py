"""The messages of a worker's subscription: nil, or the fields of the `Announcement` that differ from the previous one.

The placement and the head are 2 KB, and most announcements would repeat one or both to every worker.
"""

from typing import Any

import msgspec

from pullpush.protocol.messages import Announcement


def encode_announcement(announcement: Announcement | None, previous: Announcement | None) -> bytes:
    """Returns the message for a subscription whose last one stood for `previous`."""
    if announcement is None or previous is None:
        return msgspec.msgpack.encode(announcement)
    fields = msgspec.structs.asdict(announcement)
    return msgspec.msgpack.encode({name: value for name, value in fields.items() if value != getattr(previous, name)})


def decode_announcement(message: bytes, previous: Announcement | None) -> Announcement | None:
    """Returns what `encode_announcement` encoded."""
    changes = msgspec.msgpack.decode(message, type=dict[str, Any] | None)
    if changes is None:
        return None
    return msgspec.convert((msgspec.structs.asdict(previous) if previous else {}) | changes, Announcement)
