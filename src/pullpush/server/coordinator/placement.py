"""Pure decisions on how many slices a model has and which aggregator handles each."""

import math
from collections import Counter
from collections.abc import Mapping, Sequence, Set

from pullpush.algorithm.rules import create_rule
from pullpush.config import Config, ServerSpec
from pullpush.protocol.layout import Layout
from pullpush.protocol.messages import Placement
from pullpush.server.coordinator.reachability import Exclusions
from pullpush.storage.model_state import Slicing

MIN_SLICE_VALUES = 2**17
MAX_SLICE_VALUES = 2**23
OWNER_SLICE_VALUES_PER_WORKER = 2**16
"""Each extra slice costs an aggregator two requests per worker, which take about as long as sending this many values to
another site.
"""


def choose_slice_count(config: Config, layout: Layout) -> int:
    """Returns the larger of the aggregators per site and the number of owners, within the limits on slice size."""
    site_sizes = Counter(server.site for server in config.get_servers("aggregator"))
    if create_rule(config.algorithm).is_coordinate_wise:
        count = site_sizes.total()
    else:
        min_owner_values = OWNER_SLICE_VALUES_PER_WORKER * max(Counter(config.worker_sites).values())
        count = max(*site_sizes.values(), min(len(site_sizes), math.ceil(layout.value_count / min_owner_values)))
    count *= math.ceil(layout.value_count / (count * MAX_SLICE_VALUES))
    return min(count, math.ceil(layout.value_count / MIN_SLICE_VALUES))


def _assign_slices(slicing: Slicing, aggregators: Sequence[ServerSpec], site: str, kept: Sequence[str]) -> list[str]:
    """Returns `kept`, with each name that is not in `aggregators` replaced by the least loaded aggregator of `site`."""
    candidates = {server.name: server.site for server in aggregators}
    names = [name for name in candidates if candidates[name] == site] or list(candidates)
    loads = Counter(kept)
    assigned = list(kept)
    for index in slicing.indices:
        if kept[index] not in candidates:
            # A site's first host also runs the replica, so channel slices prefer its last host.
            assigned[index] = min(reversed(names) if slicing.get_channel(index) else names, key=loads.__getitem__)
            loads[assigned[index]] += 1
    return assigned


def place_slices(
    config: Config,
    slicing: Slicing,
    live: Mapping[str, str],
    previous: Placement | None = None,
    owner_site: str | None = None,
    slow_sites: Set[str] = frozenset(),
    exclusions: Exclusions | None = None,
) -> Placement:
    """Assigns slices to the `live` aggregators (name to incarnation), moving only what `previous` lost.

    A site with no live aggregator borrows other sites'. Owners rotate over the sites, which spreads the traffic
    between sites, unless `owner_site` is given. `slow_sites` own nothing, which takes a third off what they send.
    `exclusions` are ignored where they would leave no aggregator.
    """
    aggregators = [server for server in config.get_servers("aggregator") if server.name in live]
    if not aggregators:
        return Placement()
    exclusions = exclusions or Exclusions()
    sites: dict[str, list[str]] = {}
    for site in dict.fromkeys([*config.worker_sites, *(server.site for server in config.servers.values())]):
        reachable = [server for server in aggregators if (site, server.name) not in exclusions.site_aggregators]
        # Without `previous`, as under a new leader, a lost aggregator must not shift the slices of the others.
        kept = previous.sites.get(site) if previous else None
        kept = kept or _assign_slices(slicing, config.get_servers("aggregator"), site, [""] * len(slicing.indices))
        sites[site] = _assign_slices(slicing, reachable or aggregators, site, kept)
    is_gathered = create_rule(config.algorithm).is_coordinate_wise
    if is_gathered:
        aggregators = [server for server in aggregators if server.name not in exclusions.owners] or aggregators
    owner_sites = list(dict.fromkeys(server.site for server in aggregators))
    if owner_site in owner_sites:
        owner_sites = [owner_site]
    owner_sites = [site for site in owner_sites if site not in slow_sites] or owner_sites
    owners = []
    for index in slicing.indices:
        site = owner_sites[index % len(owner_sites)]
        if not is_gathered:
            owners.append(sites[site][index])
        elif previous and previous.owners and previous.owners[index] in live:
            owners.append(previous.owners[index])
        else:
            names = [server.name for server in aggregators if server.site == site]
            owners.append(names[index // len(owner_sites) % len(names)])
    return Placement(sites, owners, dict(live), is_gathered)
