"""Pure decisions on how many slices a model has and which aggregator handles each."""

import itertools
import math
from collections import Counter
from collections.abc import Mapping, Sequence, Set

from pullpush.algorithm.kernels import BLOCK_SIZE
from pullpush.algorithm.rules import create_rule
from pullpush.config import Config, ServerSpec
from pullpush.protocol.channels import CHANNELS, create_channels
from pullpush.protocol.layout import Layout
from pullpush.protocol.messages import Placement
from pullpush.storage.model_state import Slicing

MIN_SLICE_VALUES = 2**17
MAX_SLICE_VALUES = 2**23
CHANNEL_COST_FACTOR = 1.3
"""A byte of a channel costs more than one of the parameters, since it is sorted and crosses the site links in rows."""


def choose_slice_count(config: Config, layout: Layout) -> int:
    """One slice per aggregator of a site or per owner, if more. A tiny model gets fewer, and a huge one more."""
    site_sizes = Counter(server.site for server in config.get_servers("aggregator"))
    if create_rule(config.algorithm).is_coordinate_wise:
        count = site_sizes.total()
    else:
        count = max(*site_sizes.values(), len(site_sizes))
    count *= math.ceil(layout.value_count / (count * MAX_SLICE_VALUES))
    return min(count, math.ceil(layout.value_count / MIN_SLICE_VALUES))


def choose_channel_block_count(layout: Layout, slice_count: int, bits_per_value: int) -> int:
    """Returns how many blocks cost an aggregator as much as the channels, but at most half of a slice.

    `bits_per_value` is that of the upload plus that of the download.
    """
    channel_size = sum(channel.size for channel in create_channels(CHANNELS, layout).values())
    block_count = round(CHANNEL_COST_FACTOR * 2 * 8 * channel_size / (bits_per_value * BLOCK_SIZE))
    return min(block_count, len(layout.block_tensors) // (2 * slice_count)) if slice_count > 1 else 0


def place_slices(
    config: Config,
    slicing: Slicing,
    live: Mapping[str, str],
    previous: Placement | None = None,
    owner_site: str | None = None,
    slow_sites: Set[str] = frozenset(),
) -> Placement:
    """Assigns slices to the `live` aggregators (name to incarnation), moving only what `previous` lost.

    A site with no live aggregator borrows other sites'. Owners rotate over the sites, which spreads the traffic
    between sites, unless `owner_site` is given. `slow_sites` own nothing, which takes a third off what they send.
    """
    configured = config.get_servers("aggregator")
    aggregators = [server for server in configured if server.name in live]
    if not aggregators:
        return Placement()
    sites: dict[str, list[str]] = {}
    for site in dict.fromkeys([*config.worker_sites, *(server.site for server in config.servers.values())]):
        # Without `previous`, as under a new leader, a lost aggregator must not shift the slices of the others.
        kept = previous.sites.get(site) if previous else None
        kept = kept or _assign_slices(slicing, _list_site_aggregators(configured, site))
        names = _list_site_aggregators(aggregators, site)
        loads = Counter(name for name in kept if name in live)
        sites[site] = [name if name in live else _select_least_loaded(names[::-1], loads) for name in kept]

    all_sites = list(dict.fromkeys(server.site for server in configured))
    owner_sites = list(dict.fromkeys(server.site for server in aggregators))
    if owner_site in owner_sites:
        owner_sites = [owner_site]
    owner_sites = [site for site in owner_sites if site not in slow_sites] or owner_sites
    substitute_sites = itertools.cycle(owner_sites)
    is_gathered = create_rule(config.algorithm).is_coordinate_wise
    owners = []
    owner_loads = Counter[str]()
    for index in slicing.indices:
        site = all_sites[index % len(all_sites)]
        if site not in owner_sites:
            site = next(substitute_sites)
        if not is_gathered:
            owners.append(sites[site][index])
        elif previous and previous.owners and previous.owners[index] in live:
            owners.append(previous.owners[index])
            owner_loads[owners[-1]] += 1
        else:
            owners.append(_select_least_loaded(_list_site_aggregators(aggregators, site), owner_loads))
    return Placement(sites, owners, dict(live), is_gathered)


def _list_site_aggregators(aggregators: Sequence[ServerSpec], site: str) -> list[str]:
    """Returns those in `site`, or all if it has none."""
    return [server.name for server in aggregators if server.site == site] or [server.name for server in aggregators]


def _select_least_loaded(names: Sequence[str], loads: Counter[str]) -> str:
    """Returns the first of `names` with the fewest slices, and counts one more slice for it."""
    name = min(names, key=loads.__getitem__)
    loads[name] += 1
    return name


def _assign_slices(slicing: Slicing, names: Sequence[str]) -> list[str]:
    """Returns each slice's aggregator. A site's first host also has the replica, so the channels go to its last."""
    loads = Counter[str]()
    return [_select_least_loaded(names[::-1] if slicing.get_channel(i) else names, loads) for i in slicing.indices]
