"""A leader continues from the newest state of the filter for as long as a copy of it may exist."""

from harness.faults.cluster import FaultCluster
from harness.faults.history import StatusRead


def test_leader_waits_for_the_only_replica_with_the_newest_filter_state(tmp_path):
    with FaultCluster(tmp_path, use_etcd=False, workers_per_site=1) as cluster:
        cluster.start_all()
        cluster.pause("replica-2")
        cluster.wait_for_rounds(4)
        cluster.kill(*cluster.get_names("coordinator", "aggregator"))
        cluster.pause("replica-0")
        for path in cluster.config.get_data_directory("replica-1").glob("rounds/*.filter"):
            path.write_bytes(b"damaged")
        cluster.start("replica-2", *cluster.get_names("coordinator", "aggregator"))
        expected = "waiting for replica-0, which may hold the filter's state"
        cluster.wait_for_event(StatusRead, lambda status: expected in status.reason, "the leader waits")
        cluster.start("replica-0")
        cluster.wait_for_rounds(2)
        logs = cluster.config.resolve_path("logs").glob("coordinator-*.log")
        assert not any("the filter continues" in path.read_text() for path in logs)


def test_leader_sends_its_whole_state_to_replicas_that_have_lost_theirs(tmp_path):
    with FaultCluster(tmp_path, use_etcd=False, workers_per_site=1) as cluster:
        cluster.start_all()
        cluster.wait_for_rounds(2)
        cluster.kill(*cluster.get_names("replica"))
        for path in tmp_path.rglob("*.filter"):
            path.unlink()
        cluster.start(*cluster.get_names("replica"))
        cluster.wait_for_rounds(4)
        cluster.kill(*cluster.get_names("coordinator"))
        cluster.start(*cluster.get_names("coordinator"))
        cluster.wait_for_rounds(2)
        logs = cluster.config.resolve_path("logs").glob("coordinator-*.log")
        assert not any("the filter" in path.read_text() for path in logs)
