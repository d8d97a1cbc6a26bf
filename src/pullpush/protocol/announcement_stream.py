"""The messages of a worker's subscription: nil, or an `Announcement` without its unchanged `head` and `placement`.

Those two fields take 2 KB or more, and most announcements would repeat one or both to every worker.
"""

from typing import Any

import msgspec

from pullpush.protocol.messages import Announcement

_OMITTED_FIELDS = ("head", "placement")


def encode_announcement(announcement: Announcement | None, previous: Announcement | None) -> bytes:
    """Returns the message for a subscription whose last announcement was `previous`."""
    if announcement is None or previous is None:
        return msgspec.msgpack.encode(announcement)
    fields = msgspec.structs.asdict(announcement)
    for name in _OMITTED_FIELDS:
        if fields[name] == getattr(previous, name):
            del fields[name]
    return msgspec.msgpack.encode(fields)


def decode_announcement(message: bytes, previous: Announcement | None) -> Announcement | None:
    """Returns what `encode_announcement` encoded."""
    if (fields := msgspec.msgpack.decode(message, type=dict[str, Any] | None)) is None:
        return None
    omitted = {name: getattr(previous, name) for name in _OMITTED_FIELDS if previous}
    return msgspec.convert(omitted | fields, Announcement)
