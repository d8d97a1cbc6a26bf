"""Only a voter that is in every quorum of the run's etcd cluster may replace that cluster."""

import pytest

from pullpush.launcher.etcd.succession import MemberView, choose_founder

LEARNER = {"ID": "x", "name": "etcd-x", "isLearner": True}


def create_views(survivor_ids, voter_ids, *learners, cluster_id="run"):
    entries = [*({"ID": member_id, "name": f"etcd-{member_id}"} for member_id in voter_ids), *learners]
    return {f"etcd-{member_id}": MemberView(cluster_id, member_id, False, entries) for member_id in survivor_ids}


@pytest.mark.parametrize(
    ("views", "expected_name"),
    [
        (create_views("b", "ab"), "etcd-b"),
        (create_views("bc", "abcd"), "etcd-b"),
        (create_views("b", "ab", {"ID": "x", "isLearner": True}), "etcd-b"),
        (create_views("b", "ab", LEARNER) | {"etcd-x": MemberView("run", "x", True)}, "etcd-b"),
        pytest.param(create_views("b", "abc"), None, id="the others are a quorum"),
        pytest.param(create_views("b", "abcd"), None, id="the others are a quorum of four"),
        pytest.param(create_views("ab", "ab"), None, id="the survivors are a quorum"),
        pytest.param(create_views("b", "ab", cluster_id="old"), None, id="the run has left the cluster"),
        pytest.param(create_views("b", "ab", LEARNER), None, id="the learner may have been promoted"),
        pytest.param(create_views("b", "abcd") | create_views("c", "abce"), None, id="a list is outdated"),
        pytest.param({"etcd-b": create_views("b", "ab")["etcd-b"]._replace(leaving_ids={"c"})}, "etcd-b", id="c left"),
        pytest.param({"etcd-b": create_views("b", "ab")["etcd-b"]._replace(leaving_ids={"b"})}, None, id="b may leave"),
        pytest.param(create_views("c", "ab"), None, id="the survivor was removed"),
    ],
)
def test_founder_is_in_every_quorum(views, expected_name):
    assert choose_founder(views, "run") == expected_name
