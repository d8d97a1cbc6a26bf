"""Decides when a member may replace its own etcd cluster. See journal/bugs/hang-30-failure-during-rejoin.md.

While a member rejoins, the cluster has one voter fewer, so one more failure costs its quorum. Every quorum then
includes a voter that still runs. So the cluster cannot have continued without those voters, and none of them is a
replaced host.
"""

import contextlib
from collections.abc import Collection, Mapping, Sequence
from typing import Any, NamedTuple

from pullpush.config import ServerSpec
from pullpush.errors import UnavailableError
from pullpush.launcher.etcd.gateway import EtcdGateway


class MemberView(NamedTuple):
    """What a running etcd knows without a quorum."""

    cluster_id: str
    member_id: str
    is_learner: bool
    entries: Sequence[Mapping[str, Any]] = ()
    """The member list, which is empty for a learner."""


def read_member_views(gateway: EtcdGateway, members: Collection[ServerSpec]) -> dict[str, MemberView]:
    """Returns the view of each member of `members` whose etcd answers."""
    views = {}
    for member in members:
        with contextlib.suppress(UnavailableError):
            status = gateway.call(member, "maintenance/status", {})
            is_learner = status.get("isLearner", False)
            entries = () if is_learner else gateway.list_members(member)
            views[member.name] = MemberView(
                status["header"]["cluster_id"], status["header"]["member_id"], is_learner, entries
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
    # A survivor may have acknowledged a learner's promotion without learning of its commit. A learner has a name before
    # it is promoted.
    learner_ids = {view.member_id for view in views.values() if view.is_learner}
    if any(entry.get("isLearner") and entry.get("name") and entry["ID"] not in learner_ids for entry in entries):
        return None
    return min(survivors) if 2 * len(survivors) == len(voter_ids) else None
