"""Compresses a polled reply against the previous one. A replica's status repeats a record of 60 bytes per worker."""

import sys
from collections.abc import Hashable

from pullpush.files import compute_hash

if sys.version_info >= (3, 14):
    from compression import zstd
else:
    from backports import zstd

BASE_HEADER = "Pullpush-Base"
"""In a request: the hash of the caller's previous reply. In a reply: present if the body is compressed against it."""
MIN_BODY_BYTES = 4096
"""A smaller reply takes only a few packets as it is."""
_OPTIONS: dict[int, int] = {
    zstd.CompressionParameter.compression_level: 1,
    zstd.CompressionParameter.enable_long_distance_matching: 1,
    zstd.CompressionParameter.window_log: 22,
}


class ReplyEncoder:
    """A server's last reply to each caller."""

    def __init__(self) -> None:
        self._bodies: dict[Hashable, bytes] = {}

    def encode_reply(self, caller: Hashable, base_hash: str, body: bytes) -> tuple[bytes, dict[str, str]]:
        """Returns the body to send and its headers. It is `body` itself unless `base_hash` names the last reply."""
        base, self._bodies[caller] = self._bodies.get(caller, b""), body
        if len(base) < MIN_BODY_BYTES or compute_hash(base) != base_hash:
            return body, {}
        prefix = zstd.ZstdDict(base, is_raw=True).as_prefix
        return zstd.compress(body, options=_OPTIONS, zstd_dict=prefix), {BASE_HEADER: base_hash}


def decode_reply(base: bytes, content: bytes) -> bytes:
    """Returns the body that `encode_reply` compressed against `base`."""
    return zstd.decompress(content, zstd.ZstdDict(base, is_raw=True).as_prefix)
