"""Finds damage in a running member's database, which has no checksums.

See journal/bugs/hang-26-damaged-commit-log.md.
"""

from base64 import b64decode

from pullpush.config import ServerSpec
from pullpush.errors import IntegrityError
from pullpush.launcher.etcd.gateway import EtcdGateway
from pullpush.server.commit_log.etcd_keys import HEAD_ID_KEY, HEAD_KEY, LOG_ID_KEY, decode_log_id, encode_base64
from pullpush.server.commit_log.interface import decode_head, get_head_id


def find_damage(gateway: EtcdGateway, member: ServerSpec) -> str | None:
    """Describes any damage to the head, the head's id or the log's id that `member` serves, or returns None."""
    bounds = {"key": HEAD_KEY, "range_end": encode_base64(b64decode(HEAD_ID_KEY) + b"\0")}
    values = {entry["key"]: entry.get("value", "") for entry in gateway.call(member, "kv/range", bounds).get("kvs", [])}
    try:
        decode_log_id(gateway.call(member, "kv/range", {"key": LOG_ID_KEY}))
        head = decode_head(b64decode(values[HEAD_KEY])) if HEAD_KEY in values else None
    except IntegrityError as error:
        return str(error)
    if values.get(HEAD_ID_KEY, "") != encode_base64(get_head_id(head)):
        return f"the head's id is not {get_head_id(head)!r}"
    return None
