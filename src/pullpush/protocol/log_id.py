"""Which etcd cluster is the run's commit log. See journal/bugs/loss-1-two-etcd-clusters.md."""

from msgspec import Struct


class LogId(Struct, frozen=True, order=True):
    """Identifies and orders the etcd clusters of one run. The replicas store the newest, and each cluster its own."""

    generation: int
    """The run's generation when the cluster was registered, since `resume` continues without some replicas."""
    sequence: int
    cluster_id: str
    """etcd's `header.cluster_id`."""

    def supersedes(self, registered_id: "LogId") -> bool:
        """Returns whether the cluster that stores `registered_id` was replaced. An unregistered cluster was not."""
        return NO_LOG_ID < registered_id < self and registered_id.cluster_id != self.cluster_id


NO_LOG_ID = LogId(0, 0, "")
"""The id of an etcd cluster that no leader has registered yet, and of the SQLite log."""
