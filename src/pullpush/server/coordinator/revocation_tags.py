"""Authenticates the revocations that workers keep. See journal/bugs/security-8-resume-forgets-revocation.md."""

import hmac

from pullpush.config import Config
from pullpush.protocol.server_list import TaggedRevocation
from pullpush.transport.credentials import ETCD_CLIENT, get_credentials_path


def tag_revocation(config: Config, host: str) -> TaggedRevocation:
    """Returns the revocation of `host`. Its key is a credential that all coordinators share, and no worker has."""
    key = get_credentials_path(config, ETCD_CLIENT.file_name).read_bytes()
    return TaggedRevocation(host, hmac.digest(key, f"revoked {host}".encode(), "sha256")[:16].hex())


def is_tag_valid(config: Config, revocation: TaggedRevocation) -> bool:
    """Returns whether a coordinator of this run has issued `revocation`."""
    return hmac.compare_digest(revocation.tag.encode(), tag_revocation(config, revocation.host).tag.encode())
