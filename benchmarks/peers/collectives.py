"""Three ways to sum a float32 vector over all workers with torch.distributed's gloo backend, without TLS."""

import datetime
from concurrent.futures import ThreadPoolExecutor

import torch
from torch.distributed import PrefixStore, ProcessGroupGloo

from benchmarks.peers.reports import connect_store


def create_group(options, name, rank, size):
    settings = ProcessGroupGloo._Options()
    settings._devices = [ProcessGroupGloo.create_device(hostname=options.host, lazy_init=True)]
    settings._timeout = datetime.timedelta(seconds=options.timeout_seconds)
    return ProcessGroupGloo(PrefixStore(name, connect_store(options)), rank, size, settings)


class Collective:
    """Sums vectors of `value_count` values, a result of `align_value_count`."""

    def __init__(self, options, index, value_count):
        self._encoded = torch.zeros(value_count, dtype=torch.half if options.compression == "fp16" else torch.float)
        self._site_size = options.workers // options.sites
        self._site, self._rank = divmod(index, self._site_size)

    def sum_in_place(self, vector):
        self._sum_encoded(self._encoded.copy_(vector))
        vector.copy_(self._encoded)


class FlatRing(Collective):
    """One all-reduce with ranks ordered by site, as in PyTorch's periodic model averager and in torchft."""

    def __init__(self, options, index, value_count):
        super().__init__(options, index, value_count)
        self._group = create_group(options, "ring", index, options.workers)

    def _sum_encoded(self, encoded):
        self._group.allreduce([encoded]).wait()


class SiteCollectives(Collective):
    """gloo's own collectives: a sum inside each site, a sum of one slice per worker across sites, and a gather."""

    def __init__(self, options, index, value_count):
        super().__init__(options, index, value_count)
        self._site_group = create_group(options, f"site{self._site}", self._rank, self._site_size)
        self._slice_group = create_group(options, f"slice{self._rank}", self._site, options.sites)

    def _sum_encoded(self, encoded):
        slices = encoded.view(self._site_size, -1)
        self._site_group.allreduce([encoded]).wait()
        own_slice = slices[self._rank].clone()
        self._slice_group.allreduce([own_slice]).wait()
        self._site_group.allgather([list(slices)], [own_slice]).wait()


class SitePipeline(Collective):
    """The same three stages, written on gloo's send and receive, and pipelined over buckets.

    Against SiteCollectives, it sends a third fewer bytes inside a site, since gloo has no reduce-scatter, and it uses
    all site links at once in two trips, where a ring uses one link in six.
    """

    def __init__(self, options, index, value_count):
        super().__init__(options, index, value_count)
        self._site_count = options.sites
        self._shape = options.buckets, self._site_size, -1
        self._scatter_group = create_group(options, f"scatter{self._site}", self._rank, self._site_size)
        self._gather_group = create_group(options, f"gather{self._site}", self._rank, self._site_size)
        self._slice_group = create_group(options, f"slice{self._rank}", self._site, options.sites)
        self._exchange_pool = ThreadPoolExecutor(options.buckets)
        self._gather_pool = ThreadPoolExecutor(1)

    def sum_in_place(self, vector):
        gathers = []
        buckets = zip(vector.view(self._shape), self._encoded.view(self._shape), strict=True)
        for bucket_index, (values, encoded) in enumerate(buckets):
            self._reduce_scatter(values, encoded)
            exchange = self._exchange_pool.submit(self._sum_across_sites, encoded[self._rank], bucket_index)
            gathers.append(self._gather_pool.submit(self._gather_slices, exchange, encoded, values))
        for gather in gathers:
            gather.result()

    def _get_ring_rank(self, distance):
        return (self._rank + distance) % self._site_size

    def _reduce_scatter(self, values, encoded):
        """Leaves the site's sum of slice `rank` in `encoded[rank]`."""
        group = self._scatter_group
        indices = [self._get_ring_rank(-1 - step) for step in range(self._site_size)]
        receives = {index: group.recv([encoded[index]], self._get_ring_rank(-1), index) for index in indices[1:]}
        sends = []
        for index in indices:
            if index in receives:
                own_values = values[index].to(encoded.dtype)
                receives[index].wait()
                encoded[index] += own_values
            else:
                encoded[index] = values[index]
            if index != self._rank:
                sends.append(group.send([encoded[index]], self._get_ring_rank(1), index))
        for send in sends:
            send.wait()

    def _sum_across_sites(self, own_slice, bucket_index):
        """Each site sums one part of the slice, and sends it to the others."""
        group = self._slice_group
        parts = own_slice.view(self._site_count, -1)
        received = torch.empty_like(parts)
        total = torch.empty_like(parts)
        other_sites = [site for site in range(self._site_count) if site != self._site]
        part_tag = 2 * bucket_index
        total_tag = part_tag + 1
        # A gloo send starts only once the receiver has announced its buffer, so both trips' receives come first.
        part_receives = [group.recv([received[site]], site, part_tag) for site in other_sites]
        transfers = [group.recv([total[site]], site, total_tag) for site in other_sites]
        transfers += [group.send([parts[site]], site, part_tag) for site in other_sites]
        received[self._site] = parts[self._site]
        for receive in part_receives:
            receive.wait()
        total[self._site] = received.sum(dim=0)
        transfers += [group.send([total[self._site]], site, total_tag) for site in other_sites]
        for transfer in transfers:
            transfer.wait()
        parts.copy_(total)

    def _gather_slices(self, exchange, encoded, values):
        group = self._gather_group
        indices = [self._get_ring_rank(-step) for step in range(self._site_size)]
        receives = {index: group.recv([encoded[index]], self._get_ring_rank(-1), index) for index in indices[1:]}
        exchange.result()
        sends = []
        for index in indices:
            if index in receives:
                receives[index].wait()
            if index != self._get_ring_rank(1):
                sends.append(group.send([encoded[index]], self._get_ring_rank(1), index))
            values[index] = encoded[index]
        for send in sends:
            send.wait()


COLLECTIVES = {"flat": FlatRing, "by-site": SiteCollectives, "pipelined": SitePipeline}


def align_value_count(options, value_count):
    """Rounds up, so that every bucket, slice and part has the same size."""
    return value_count + -value_count % (options.buckets * options.workers)


def create_collective(options, index, value_count):
    return COLLECTIVES[options.collective](options, index, value_count)
