"""What the servers, the workers and the simulator require of a channel."""

from abc import ABC, abstractmethod
from collections.abc import Mapping

from pullpush.algorithm.kernels import Bytes
from pullpush.protocol.batch_norm import StatisticsPlan
from pullpush.protocol.layout import Array, Layout


class Channel(ABC):
    """A fixed-size payload that every worker uploads in every round, and the committed value that results from it.

    In a round, a worker gets a copy of the value and calls `compute_payload`; its aggregator calls `validate_payload`
    and `summarize_rows`; the owner calls `combine_rows`; replicas, workers and readers call `apply_aggregate`.
    Filtered workers take no part. Snapshots store the value, which starts as zeros.
    Instances hold no state.
    """

    def __init__(self, layout: Layout) -> None:
        self.layout = layout

    @property
    @abstractmethod
    def size(self) -> int:
        """The bytes in a payload, in the aggregate and in the value. With 0, the run has no slice for the channel."""

    def bind_plan(self, plan: StatisticsPlan) -> "Channel":
        """Returns the channel that reduces the rows of one attempt."""
        return self

    def compute_payload(self, local_value: Bytes, tensors: Mapping[str, Array]) -> Bytes:
        """Returns the upload, given the worker's copy of the value and its model, both after the local steps."""
        return local_value

    @abstractmethod
    def validate_payload(self, payload: Bytes) -> None:
        """Raises RefusedError with reason "non-finite" if `payload` must not be aggregated. It may hold any bytes."""

    def list_segments(self) -> list[slice]:
        """Returns consecutive byte ranges that cover a payload. Each is reduced and streamed independently."""
        return [slice(0, self.size)]

    def count_summary_rows(self, row_count: int, contributor_count: int, site_count: int) -> int:
        """Returns the number of rows that `summarize_rows` returns for `row_count` rows."""
        return row_count

    def summarize_rows(self, rows: Bytes, segment: slice, contributor_count: int, site_count: int) -> Bytes:
        """Returns the rows that a site sends to the owner, given `rows[worker, byte of segment]` of its workers."""
        return rows

    @abstractmethod
    def combine_rows(self, rows: Bytes, segment: slice) -> Bytes:
        """Returns `segment` of the aggregate, given the summary rows of all sites."""

    def apply_aggregate(self, aggregate: Bytes, value: Bytes, next_value: Bytes) -> None:
        """Writes `next_value`, which may be the same array as `value`. Replay must give the same bits on every CPU."""
        next_value[:] = aggregate
