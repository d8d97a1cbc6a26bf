"""The checker's own reading of a stored membership and of a cluster file, with none of the product's code."""

import json

import blake3
from msgspec import Struct

DEFAULT_TAKEOVER_SECONDS = 60.0
_PACING_KEYS = ("deadline_seconds", "min_local_steps", "pause_seconds")


class Membership(Struct, frozen=True, kw_only=True):
    """One version of the committed membership."""

    position: tuple[int, int] = (0, 0)
    """The generation of the newest `resume`, and the version."""
    quorum: int
    replicas: tuple[str, ...]
    """The replicas that count toward a majority, sorted."""
    hosts: tuple[str, ...]
    """By index, the host that may use it."""
    handovers: tuple[tuple[int, str, str], ...] = ()
    """The index, the former host and the new host of each change of `hosts`."""
    dismissals: tuple[tuple[int, str, bool], ...] = ()
    """The index and the host of each unpardoned dismissal by the audited rule, and whether it is a conviction."""
    pending_indices: tuple[int, ...] = ()
    settings: dict[str, str]
    """All that only an operator may change, as single values such as `server replica-0` or `drain of worker 3`."""
    digest: str = ""
    """The hash of every stored field, including those that this class lacks."""

    @property
    def worker_count(self):
        return len(self.hosts)

    def is_usable(self, index):
        """Returns whether `index` is neither drained nor on a revoked host."""
        return self.settings.keys().isdisjoint({f"drain of worker {index}", f"revocation of {self.hosts[index]}"})


def _list_settings(*, quorum, run, servers, hosts, sites, shard_sizes, spares, revoked_hosts, drained_indices=()):
    settings = {"quorum": quorum or "default"} | {key: float(run[key]) for key in _PACING_KEYS if run.get(key)}
    settings["takeover_seconds"] = float(run.get("takeover_seconds") or DEFAULT_TAKEOVER_SECONDS)
    settings |= {f"server {spec['name']}": f"{spec['role']} {spec['host']}:{spec['port']}" for spec in servers}
    for index, (host, site) in enumerate(zip(hosts, sites, strict=True)):
        settings[f"host of worker {index}"] = host
        settings[f"site of worker {index}"] = site
    settings |= {f"shard size of worker {index}": float(size) for index, size in enumerate(shard_sizes)}
    settings |= {f"spare {spare['host']}": f"{spare.get('site') or 'any'} {spare.get('count', 1)}" for spare in spares}
    settings |= {f"revocation of {host}": True for host in revoked_hosts}
    settings |= {f"drain of worker {index}": True for index in drained_indices}
    return {key: str(value) for key, value in settings.items()}


def parse_membership(fields):
    """Returns the membership of a record or a `membership` file, from its decoded JSON."""
    roster = fields["roster"]
    handovers = tuple(map(tuple, roster.get("handovers", ())))
    hosts = dict(enumerate(roster["listed_hosts"])) | {index: host for index, _, host in handovers}
    settings = _list_settings(
        quorum=None if fields.get("has_default_quorum") else fields["quorum"],
        run=(fields.get("pacing") or {}) | {"takeover_seconds": roster.get("takeover_seconds")},
        servers=fields["servers"],
        hosts=roster["listed_hosts"],
        sites=[site for site, count in fields["site_runs"] for _ in range(count)],
        shard_sizes=fields.get("shard_sizes", ()),
        spares=roster.get("spares", ()),
        revoked_hosts=roster.get("revoked_hosts", ()),
        drained_indices=roster.get("drained_indices", ()),
    )
    return Membership(
        position=(fields.get("generation", 0), fields.get("version", 0)),
        quorum=fields["quorum"],
        replicas=tuple(sorted(fields["replicas"])),
        hosts=tuple(hosts.values()),
        handovers=handovers,
        dismissals=tuple(
            (entry["worker"], entry["host"], entry["reason"] == "convicted")
            for entry in roster.get("dismissals", ())
            if not entry.get("is_pardoned")
        ),
        pending_indices=tuple(roster.get("pending_indices", ())),
        settings=settings,
        digest=blake3.blake3(json.dumps(fields, sort_keys=True).encode()).hexdigest()[:16],
    )


def list_file_settings(document):
    """Returns the `Membership.settings` that a cluster file asks for, from its decoded TOML."""
    workers = [group for group in document["workers"] for _ in range(group.get("count", 1))]
    return _list_settings(
        quorum=document["run"].get("quorum"),
        run=document["run"],
        servers=document["servers"],
        hosts=[
            f"worker-{index}" if group["host"] == "127.0.0.1" else group["host"] for index, group in enumerate(workers)
        ],
        sites=[group["site"] for group in workers],
        shard_sizes=[size for group in document["workers"] for size in group.get("shard_sizes") or ()],
        spares=document.get("spares", ()),
        revoked_hosts=[entry["host"] for entry in document.get("revoked", ())],
    )


def list_replicas(settings):
    """Returns the sorted names of the replicas in `settings`."""
    servers = {key.removeprefix("server "): value for key, value in settings.items() if key.startswith("server ")}
    return tuple(sorted(name for name, value in servers.items() if value.startswith("replica ")))


def list_changes(previous, settings):
    """Returns the values of `settings` that differ from `previous`, and None for each key that it lacks."""
    return {key: settings.get(key) for key in previous | settings if settings.get(key) != previous.get(key)}
