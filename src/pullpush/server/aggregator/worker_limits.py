"""The resource limits of one worker at an aggregator, which grow with the model. See journal/worker-budget.md."""

from collections.abc import Mapping

from pullpush.protocol.correction_copy import COPY_INTERVAL, get_copy_size
from pullpush.protocol.relay import MAX_GROUP_SIZE
from pullpush.storage.model_state import Slicing
from pullpush.transport.budget import BASE_LIMITS, REQUEST_OVERHEAD_BYTES, Limit, Resource

JOIN_COUNT = 4
"""A full budget pays for this many joins from the oldest possible snapshot."""
JOIN_REFILL_SECONDS = 60.0


def compute_aggregator_limits(slicing: Slicing, upload_bits: int) -> Mapping[Resource, Limit]:
    """Returns one worker's limits. They cover all slices, since this aggregator may be the only one left."""
    slice_count = len(slicing.indices)
    interval = slicing.manifest.snapshot_interval
    upload_size = sum(
        slicing.get_payload_size(index, upload_bits) + 4 * REQUEST_OVERHEAD_BYTES for index in slicing.indices
    )
    aggregate_size = sum(map(slicing.get_aggregate_size, slicing.indices))
    snapshot_size = slicing.get_snapshot_size()
    copy_size = get_copy_size(slicing.layout.value_count)

    def extend_limit(resource: Resource, per_join: float, per_round: float) -> Limit:
        base = BASE_LIMITS[resource]
        return Limit(
            capacity=base.capacity + JOIN_COUNT * per_join,
            per_second=base.per_second + per_join / JOIN_REFILL_SECONDS,
            per_round=base.per_round + per_round,
        )

    # In a round, each slice is uploaded, prefetched, downloaded again if that failed, and at times part of a snapshot.
    # With relays, a prefetch takes up to MAX_GROUP_SIZE requests, and one more asks for the group.
    request_count = (2 + MAX_GROUP_SIZE + 1 / interval) * slice_count + 1
    return {
        **BASE_LIMITS,
        "requests": extend_limit("requests", (interval + 2) * slice_count, request_count),
        "failed requests": extend_limit("failed requests", 2 * slice_count, 2 * slice_count),
        "received bytes": extend_limit(
            "received bytes", 4 * upload_size + copy_size, 2 * (upload_size + copy_size / COPY_INTERVAL)
        ),
        "sent bytes": extend_limit(
            "sent bytes",
            snapshot_size + interval * aggregate_size + copy_size,
            2 * (aggregate_size + snapshot_size / interval),
        ),
    }
