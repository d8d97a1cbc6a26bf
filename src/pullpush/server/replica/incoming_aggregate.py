"""An attempt's aggregate while a replica receives it, so that the replica can derive the model meanwhile."""

import numpy as np

from pullpush.algorithm.kernels import Bytes
from pullpush.concurrency import Signal, gather_all
from pullpush.errors import IntegrityError
from pullpush.protocol import routes
from pullpush.protocol.messages import PrepareRequest
from pullpush.storage.model_state import Slicing
from pullpush.transport.client import Transport
from pullpush.transport.streams import read_pieces

_VIEWS_PER_SEGMENT = 2  # Its scales and its codes.


class IncomingAggregate:
    """`segment_counts[i]` leading segments of slice i of the parameters are complete in `payloads[i]`."""

    def __init__(self, slicing: Slicing) -> None:
        self._slicing = slicing
        self.payloads: list[Bytes] = [np.empty(slicing.get_aggregate_size(i), np.uint8) for i in slicing.indices]
        self.segment_counts = [0] * len(slicing.parameter_indices)
        self.changed = Signal()

    async def fetch_slices(self, transport: Transport, request: PrepareRequest) -> None:
        """Returns once `payloads` are complete."""
        await gather_all(self._fetch_slice(transport, request, index) for index in self._slicing.indices)

    async def _fetch_slice(self, transport: Transport, request: PrepareRequest, index: int) -> None:
        payload = self.payloads[index]
        path = routes.CANDIDATE.get_path(request.parent.round + 1, request.attempt, index)
        async with transport.request(request.aggregators[index], path) as response:
            if response.content_length != len(payload):
                raise IntegrityError(f"{path} has {response.content_length} bytes, expected {len(payload)}")
            view_count = 0
            async for _ in read_pieces(response.content, self._slicing.order_by_segment(index, payload)):
                view_count += 1
                if index in self._slicing.parameter_indices and view_count % _VIEWS_PER_SEGMENT == 0:
                    self.segment_counts[index] += 1
                    self.changed.notify()
