"""A subscription carries only what changed, and the worker gets every announcement whole."""

from msgspec.structs import replace

from pullpush.protocol.announcement_stream import decode_announcement, encode_announcement
from pullpush.protocol.messages import Announcement, Placement
from pullpush.protocol.records import Commit

HEAD = Commit(round=3, attempt="1-a", parent_hash="p" * 64, model_hash="m" * 64, aggregate_hashes=("h" * 64,) * 9)
OPENED = Announcement(epoch=1, head=HEAD, placement=Placement({"a": ["first"]}, ["first"], {"first": "x"}))


def test_worker_decodes_every_announcement_of_a_subscription():
    sealed = replace(OPENED, attempt="1-b", remaining_seconds=-0.1, revoked=frozenset({2}))
    committed = replace(OPENED, head=replace(HEAD, round=4), sealed_nonce="n", discarded_nonces={2: "m"})
    announcements = [None, OPENED, OPENED, sealed, committed, None, replace(OPENED, epoch=2, placement=Placement())]
    sent = received = None
    for announcement in announcements:
        received = decode_announcement(encode_announcement(announcement, sent), received)
        sent = announcement
        assert received == announcement


def test_seal_repeats_neither_the_head_nor_the_placement():
    message = encode_announcement(replace(OPENED, attempt="1-b"), OPENED)
    assert b"1-b" in message and HEAD.model_hash.encode() not in message and b"first" not in message
