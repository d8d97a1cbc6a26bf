"""Decides when a member may replace its own etcd cluster. See journal/bugs/hang-30-failure-during-rejoin.md.

While a member rejoins, the cluster has one voter fewer, so one more failure costs its quorum. Every quorum then
includes a voter that still runs. So the cluster cannot have continued without those voters, unless one of them has
acknowledged its own removal. Each removal is announced in the log first, so that voter knows of it.
"""

import contextlib
from base64 import b64decode
from collections.abc import Collection, Mapping, Sequence
from typing import Any, NamedTuple

from pullpush.config import ServerSpec
from pullpush.errors import UnavailableError
from pullpush.launcher.etcd.gateway import EtcdGateway
from pullpush.server.commit_log.etcd_keys import encode_base64

_REMOVAL_PREFIX = "/pullpush/removal/"
"""Followed by a peer URL. The value is the id of the last member at that URL whose removal was announced."""


class MemberView(NamedTuple):
    """What a running etcd knows without a quorum."""

    cluster_id: str
    member_id: str
    is_learner: bool
    entries: Sequence[Mapping[str, Any]] = ()
    """The member list, which is empty for a learner."""
    leaving_ids: Collection[str] = ()
    """The ids of the members whose removal was announced, and may have been committed."""


def remove_member(gateway: EtcdGateway, peer: ServerSpec, entry: Mapping[str, Any]) -> None:
    """Removes an entry of the member list of `peer`. The member may still run, on a machine that was replaced.

    The message that brings a voter the removal also tells it that the announcement is committed.
    """
    key = encode_base64(_REMOVAL_PREFIX + entry["peerURLs"][0])
    gateway.call(peer, "kv/put", {"key": key, "value": encode_base64(entry["ID"])})
    gateway.call(peer, "cluster/member/remove", {"ID": entry["ID"]})


def _read_leaving_ids(gateway: EtcdGateway, member: ServerSpec) -> set[str]:
    bounds = {"key": encode_base64(_REMOVAL_PREFIX), "range_end": encode_base64(_REMOVAL_PREFIX + "~")}
    reply = gateway.call(member, "kv/range", bounds | {"serializable": True})
    return {b64decode(entry["value"]).decode(errors="replace") for entry in reply.get("kvs", ())}


def read_member_views(gateway: EtcdGateway, members: Collection[ServerSpec]) -> dict[str, MemberView]:
    """Returns the view of each member of `members` whose etcd answers and has applied each committed entry."""
    views = {}
    for member in members:
        with contextlib.suppress(UnavailableError):
            status = gateway.call(member, "maintenance/status", {})
            ids = status["header"]["cluster_id"], status["header"]["member_id"]
            if status.get("isLearner"):
                views[member.name] = MemberView(*ids, True)
            elif status["raftAppliedIndex"] == status["raftIndex"]:
                views[member.name] = MemberView(
                    *ids, False, gateway.list_members(member), _read_leaving_ids(gateway, member)
                )
    return views


def choose_founder(views: Mapping[str, MemberView], cluster_id: str) -> str | None:
    """Returns the member that replaces cluster `cluster_id` if exactly half of its voters run, or None."""
    views = {name: view for name, view in views.items() if view.cluster_id == cluster_id}
    survivors = {name: view for name, view in views.items() if not view.is_learner}
    if not survivors:
        return None
    entries = survivors[min(survivors)].entries
    voter_ids = {entry["ID"] for entry in entries if not entry.get("isLearner")}
    if any(view.entries != entries or view.member_id not in voter_ids for view in survivors.values()):
        return None
    leaving_ids = {member_id for view in survivors.values() for member_id in view.leaving_ids}
    if any(view.member_id in leaving_ids for view in survivors.values()):
        return None
    # A survivor may have acknowledged a learner's promotion without learning of its commit. A learner has a name before
    # it is promoted.
    learner_ids = {view.member_id for view in views.values() if view.is_learner}
    if any(entry.get("isLearner") and entry.get("name") and entry["ID"] not in learner_ids for entry in entries):
        return None
    return min(survivors) if 2 * len(survivors) == len(voter_ids) else None
