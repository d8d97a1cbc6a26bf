"""The cluster file: one TOML document that describes a run, its servers and its workers."""

import difflib
import ipaddress
import math
import re
import tomllib
from collections import Counter
from collections.abc import Iterable, Sequence
from datetime import datetime
from functools import cached_property
from os import PathLike
from pathlib import Path
from typing import Annotated, Any, Literal, get_args, get_type_hints

import msgspec
import tomli_w
from msgspec import Meta, Struct

from pullpush.algorithm.settings import AUTO, AlgorithmSettings, Auto, SecondMoment
from pullpush.errors import ConfigError
from pullpush.files import write_durably
from pullpush.paths import find_url_problem, parse_path

CLUSTER_FILE_NAME = "cluster.toml"
MAX_WORKER_COUNT = 4096
LOOPBACK_HOST = "127.0.0.1"
"""As the `host` of a `[[workers]]` entry, this address makes each worker a separate host named `worker-INDEX`."""

Role = Literal["coordinator", "aggregator", "replica", "etcd"]
GateMode = Literal["auto", "required", "off"]
Name = Annotated[str, Meta(pattern=r"^[a-z0-9]([a-z0-9-]{0,48}[a-z0-9])?\Z")]
Port = Annotated[int, Meta(ge=1, le=65535)]
Count = Annotated[int, Meta(ge=1)]

_HOST_NAME_PATTERN = re.compile(r"(?=.{1,254}\Z)\w[\w-]{0,62}(\.[\w-]{1,63})*\.?", re.ASCII)
_IP_ADDRESS_PATTERN = re.compile(r"[\d.]+|[\da-f]*:[\da-f:.]*", re.ASCII | re.IGNORECASE)
_WORKER_HOST_PATTERN = re.compile(r"[\w:][\w.:-]{0,199}", re.ASCII)  # A worker's host is used in file names.
_FIRST_RELEASE_KEY = "freeze_batch_norm_at"
_COPIED_KEYS = {"rule", "byzantine_fraction", "pull", "push", "upload_bits", "download_bits", "batch_norm"}
_FORMAT_KEY = "format_version"
_FORMAT_VERSION = 2
_FIRST_RELEASE_DEFAULTS: tuple[dict[str, Any], ...] = (
    {"outer_rate": 1.3, "outer_momentum": 0.85},
    {"drift_gain": 0.3, "drift_decay": 0.94},
    {"second_moment": "tensor"},
)


class RunSettings(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The `[run]` table. Relative paths start at the cluster file's directory."""

    rounds: Count
    local_steps: Count = 500
    min_local_steps: Count | None = None
    quorum: Count | None = None
    deadline_seconds: Annotated[float, Meta(gt=0, le=1e6)] | None = None
    finish_by: Annotated[datetime, Meta(tz=True)] | None = None
    pause_seconds: Annotated[float, Meta(ge=0, le=1e7)] | None = None
    seed: Annotated[int, Meta(ge=0, le=2**32 - 1)] | None = None
    batch_norm_start: Literal["keep", "reset"] | None = None
    trust_workers: bool | None = None
    """The operator's statement that no worker is hostile. `init` requires it of a new run with f > 0 and no auditor."""
    takeover_seconds: Annotated[float, Meta(gt=0, le=1e6)] | None = None
    clip_gradients: bool | None = None
    """False leaves an outlying batch's gradient unclipped, which can cost a BatchNorm model 50 points. Set it only if
    the loop clips the gradient itself: see journal/batch-norm-outliers.md."""
    relay: bool | None = None
    """Whether groups of workers share each download. None decides by the bytes saved: see journal/download-relay.md."""
    relay_port: Port | None = None
    stagger_stops: bool | None = None
    """False gives every worker the same deadline, so that the uploads queue: see journal/staggered-stops.md."""
    snapshot_interval: Annotated[int, Meta(ge=1, le=256)] = 16
    data_directory: str = "data"
    credentials_directory: str = "credentials"
    initial_model: str = "initial.safetensors"
    revision: Count | None = None
    revoked_workers: tuple[Annotated[int, Meta(ge=0)], ...] | None = None

    @property
    def total_steps(self) -> int:
        """The length of a scheduler that counts optimizer steps."""
        return self.rounds * self.local_steps


class GateSettings(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, omit_defaults=True):
    """The `[gate]` table: when the evaluations of a run reject its model. Accuracies are from 0 to 1."""

    mode: GateMode = "auto"
    margin: Annotated[float, Meta(ge=0, le=1)] = 0.02
    absolute_margin: Annotated[float, Meta(ge=0, le=1e30)] = 0
    min_accuracy: Annotated[float, Meta(ge=0, le=1)] | None = None
    baseline_model: Annotated[str, Meta(min_length=1)] | None = None
    timeout_seconds: Annotated[float, Meta(ge=0, le=1e6)] = 600.0


class ServerSpec(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, omit_defaults=True):
    """A `[[servers]]` entry: one process. Others connect to `host` and `port`."""

    name: Name
    role: Role
    site: Name
    host: str
    port: Port
    peer_port: Port | None = None
    listen_host: str | None = None
    listen_port: Port | None = None
    revision: Annotated[int, Meta(ge=0)] = 0
    """Number of edits of this entry, which `pullpush init` sets in the bundles. The highest revision takes precedence.
    """
    move_count: Annotated[int, Meta(ge=0)] = 0
    """Number of edits of `host`. Each such edit gives the server another disk."""

    @property
    def address(self) -> tuple[str, int, int | None]:
        """The `host`, `port` and `peer_port` that other processes connect to."""
        return self.host, self.port, self.peer_port


class WorkerGroup(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, omit_defaults=True):
    """A `[[workers]]` entry: the workers of one host. Worker indices follow the order of the entries."""

    host: str
    site: Name
    count: Annotated[int, Meta(ge=1, le=MAX_WORKER_COUNT)] = 1
    shard_sizes: tuple[Annotated[float, Meta(ge=1e-15, le=1e15)], ...] | None = None


class SpareSpec(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, omit_defaults=True):
    """A `[[spares]]` entry: a host that may take over `count` worker indices of `site` (of any site if None)."""

    host: str
    site: Name | None = None
    count: Annotated[int, Meta(ge=1, le=MAX_WORKER_COUNT)] = 1


class AuditorSpec(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, omit_defaults=True):
    """An `[[auditors]]` entry: a trusted host that can read the shards of `site` (all shards if None).

    The auditor replays `count` rounds at a time. Workers send their carried states to `host` and `port`.
    """

    name: Name
    host: str
    port: Port
    site: Name | None = None
    count: Annotated[int, Meta(ge=1, le=MAX_WORKER_COUNT)] = 1


class RevokedHost(Struct, frozen=True, forbid_unknown_fields=True):
    """A `[[revoked]]` entry: a host that gets no certificate, and that no server admits."""

    host: str


class ClusterFile(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The parsed cluster file, before `Config` validates it and resolves its defaults."""

    run: RunSettings
    algorithm: AlgorithmSettings = AlgorithmSettings()
    gate: GateSettings = GateSettings()
    servers: tuple[ServerSpec, ...]
    workers: tuple[WorkerGroup, ...]
    spares: tuple[SpareSpec, ...] = ()
    auditors: tuple[AuditorSpec, ...] = ()
    revoked: tuple[RevokedHost, ...] = ()

    def save(self, path: Path) -> None:
        """Writes the document as TOML, atomically because running servers reread the file."""
        document = {_FORMAT_KEY: _FORMAT_VERSION} | msgspec.to_builtins(self, builtin_types=[datetime])
        document["run"] = {key: value for key, value in document["run"].items() if value is not None}
        if not document["gate"]:
            del document["gate"]
        # Written as [[tables]], never inline, so that a user can append more.
        keys = "servers", "workers", "spares", "auditors", "revoked"
        entries = [f"\n[[{key}]]\n{tomli_w.dumps(entry)}" for key in keys for entry in document.pop(key)]
        write_durably(path, [text.encode() for text in (tomli_w.dumps(document), *entries)])


class Config:
    """A validated cluster file, with its defaults resolved. Raises ConfigError, naming the file and the field."""

    def __init__(self, document: ClusterFile, path: Path, drained_count: int = 0) -> None:
        self.document = document
        self.path = path.absolute()
        self.run = document.run
        self.algorithm = document.algorithm
        self.servers = {server.name: server for server in document.servers}
        self.auditors = {auditor.name: auditor for auditor in document.auditors}
        self.worker_count = sum(group.count for group in document.workers)
        self.undrained_count = self.worker_count - drained_count
        self.revoked_workers = frozenset(self.run.revoked_workers or ())
        self.revoked_hosts = frozenset(entry.host for entry in document.revoked)
        problem = self._find_run_problem() or self._find_worker_problem() or self._find_server_problem()
        if problem := problem or self._find_auditor_problem():
            raise ConfigError(f"{path}: {problem}")

    @classmethod
    def load(cls, path: str | PathLike[str]) -> "Config":
        """Reads and validates a cluster file."""
        path = parse_path(path)
        try:
            if not (text := path.read_text(encoding="utf-8-sig")):
                raise ConfigError(f"{path} is empty; if a power loss cut its copy short, copy the whole bundle again")
            document = msgspec.convert(_upgrade_keys(tomllib.loads(text)), ClusterFile)
        except OSError as error:
            raise ConfigError(f"{path}: {error.strerror}") from None
        except msgspec.ValidationError as error:
            raise ConfigError(f"{path}: {explain_validation_error(str(error))}") from None
        except UnicodeDecodeError as error:
            raise ConfigError(f"{path}: not UTF-8 ({error}); save it in that encoding") from None
        except tomllib.TOMLDecodeError as error:
            raise ConfigError(f"{path}: not valid TOML: {error}{_quote_invalid_line(text, str(error))}") from None
        return cls(document, path)

    @cached_property
    def worker_sites(self) -> list[str]:
        """The site of each worker index."""
        return [group.site for group in self.document.workers for _ in range(group.count)]

    @cached_property
    def worker_hosts(self) -> list[str]:
        """The host that the file lists for each worker index. Certificates and revocations use these names."""
        hosts = (group.host for group in self.document.workers for _ in range(group.count))
        return [get_worker_name(index) if host == LOOPBACK_HOST else host for index, host in enumerate(hosts)]

    @cached_property
    def shard_sizes(self) -> list[float]:
        """The relative weight of each worker index."""
        return [size for group in self.document.workers for size in group.shard_sizes or [1.0] * group.count]

    @property
    def byzantine_count(self) -> int:
        """f, the number of Byzantine workers to tolerate."""
        return self.algorithm.get_byzantine_count(self.undrained_count)

    @cached_property
    def quorum(self) -> int:
        """Q, the number of contributions that a round needs."""
        return self.run.quorum or compute_default_quorum(self.worker_sites, self.algorithm)

    @property
    def min_local_steps(self) -> int:
        """The fewest local steps that a contribution may have; by default a tenth of `local_steps`."""
        return self.run.min_local_steps or math.ceil(self.run.local_steps / 10)

    @property
    def replica_majority(self) -> int:
        """The number of replicas that must store a round."""
        return self.get_required_count("replica")

    @property
    def is_single_host(self) -> bool:
        """Whether all servers run on one machine."""
        return len({server.host for server in self.servers.values()}) == 1

    def get_servers(self, role: Role) -> list[ServerSpec]:
        """Returns the servers of one role, in file order."""
        return [server for server in self.servers.values() if server.role == role]

    def get_required_count(self, role: Role) -> int:
        """Returns how many servers of one role must be up for a round to commit."""
        return len(self.get_servers(role)) // 2 + 1 if role in ("replica", "etcd") else 1

    def resolve_path(self, *parts: str) -> Path:
        """Returns the absolute form of a path that is relative to the cluster file's directory."""
        return self.path.parent.joinpath(*parts)

    @property
    def initial_model_path(self) -> Path:
        """The file with the model of round 0."""
        return self.resolve_path(self.run.initial_model)

    @property
    def credentials_directory(self) -> Path:
        """The directory with the certificates and keys."""
        return self.resolve_path(self.run.credentials_directory)

    def get_data_directory(self, server_name: str) -> Path:
        """Returns the directory in which one server keeps its files."""
        return self.resolve_path(self.run.data_directory, server_name)

    def _find_run_problem(self) -> str | None:
        run = self.run
        if not 1 <= self.worker_count <= MAX_WORKER_COUNT:
            return f"workers: there are {self.worker_count} workers; use 1 to {MAX_WORKER_COUNT}"
        if self.quorum > self.worker_count:
            return f"run.quorum = {self.quorum} exceeds the {self.worker_count} workers; lower it or add workers"
        if (last_revoked := max(self.revoked_workers, default=0)) >= self.worker_count:
            return f"run.revoked_workers has {last_revoked}, but the worker indices are 0 to {self.worker_count - 1}"
        if (remaining_count := self.worker_count - len(self.revoked_workers)) < self.quorum:
            return f"run.revoked_workers leaves {remaining_count} workers for a quorum of {self.quorum}; add workers"
        for field in ("data_directory", "credentials_directory", "initial_model"):
            if not (text := getattr(run, field)) or re.search(r"[\x00-\x1f]", text):
                return f"run.{field} = {text!r}; use a path that is not empty and has no control character"
            if problem := find_url_problem(text):
                return f"run.{field}: {problem}"
        if problem := find_url_problem(self.document.gate.baseline_model or ""):
            return f"gate.baseline_model: {problem}"
        if self.min_local_steps > run.local_steps:
            return f"run.min_local_steps = {run.min_local_steps} exceeds run.local_steps = {run.local_steps}; lower it"
        return None

    def _find_worker_problem(self) -> str | None:
        groups, spares = self.document.workers, self.document.spares
        entries: dict[str, Sequence[WorkerGroup | SpareSpec | RevokedHost]]
        entries = {"workers": groups, "spares": spares, "revoked": self.document.revoked}
        for key, table in entries.items():
            for index, entry in enumerate(table):
                if not _WORKER_HOST_PATTERN.fullmatch(entry.host):
                    problem = "is not a host name or an IP address of up to 200 characters"
                    return f"{key}[{index}].host = {entry.host!r} {problem}"
        for index, group in enumerate(groups):
            if (group.shard_sizes is None) != (groups[0].shard_sizes is None):
                return f"workers[{index}].shard_sizes: give shard_sizes for every group or for none"
            if group.shard_sizes is not None and len(group.shard_sizes) != group.count:
                return f"workers[{index}].shard_sizes has {len(group.shard_sizes)} values, but count = {group.count}"
        hosts = {group.host for group in groups}
        listed_hosts = (group.host for group in groups for _ in range(group.count))
        local_names = {get_worker_name(index) for index, host in enumerate(listed_hosts) if host == LOOPBACK_HOST}
        if shared_names := hosts & local_names:
            return f'workers: the host "{min(shared_names)}" has the name of a worker on {LOOPBACK_HOST}; rename it'
        hosts |= local_names
        for index, spare in enumerate(spares):
            if spare.host in hosts:
                return f'spares[{index}].host = "{spare.host}" is already a worker host or a spare; list it once'
            if spare.site and spare.site not in self.worker_sites:
                return f'spares[{index}].site = "{spare.site}" has no workers to take over'
            hosts.add(spare.host)
        return None

    def _find_server_problem(self) -> str | None:
        servers = self.document.servers
        for role in ("coordinator", "aggregator", "replica"):
            if not self.get_servers(role):
                return f'servers: add at least one server with role = "{role}"'
        if not self.is_single_host and not self.get_servers("etcd"):
            return 'servers: servers on several hosts need etcd; add three servers with role = "etcd"'
        for index, server in enumerate(servers):
            if server.host in ("", "0.0.0.0", "::"):
                return f'servers[{index}].host = "{server.host}" is not connectable; put a wildcard in listen_host'
            for field, host in (("host", server.host), ("listen_host", server.listen_host)):
                if host is not None and not _is_valid_host(host):
                    return f"servers[{index}].{field} = {host!r}; use a host name or an IP address, with no port"
            if (server.role == "etcd") != (server.peer_port is not None):
                return f'servers[{index}].peer_port: set it if, and only if, role = "etcd"'
        addresses = [f"{server.host}:{port}" for server in servers for port in (server.port, server.peer_port) if port]
        for field, values in (("name", [server.name for server in servers]), ("host and port", addresses)):
            value, count = Counter(values).most_common(1)[0]
            if count > 1:
                return f'servers: {count} servers have the {field} "{value}"; each needs its own'
        return None

    def _find_auditor_problem(self) -> str | None:
        """Checks only hosts and names. `init` checks the sites and servers, which a committed membership can change."""
        names = set()
        for index, auditor in enumerate(self.document.auditors):
            if auditor.host in ("0.0.0.0", "::") or not _is_valid_host(auditor.host):
                return f"auditors[{index}].host = {auditor.host!r}; use a host name or an IP address, with no port"
            if auditor.name in names:
                return f'auditors[{index}].name = "{auditor.name}" is that of another auditor; rename it'
            names.add(auditor.name)
        return None


def get_worker_name(index: int) -> str:
    """Returns the name of a worker's process."""
    return f"worker-{index}"


def compute_default_quorum(worker_sites: Iterable[str], algorithm: AlgorithmSettings) -> int:
    """Returns a Q that is still reached after the largest site is lost and 2f more workers are filtered."""
    site_sizes = Counter(worker_sites).values()
    worker_count = sum(site_sizes)
    lost_site_size = max(site_sizes) if len(site_sizes) > 2 else 0
    reachable_count = worker_count - 2 * algorithm.get_byzantine_count(worker_count) - lost_site_size
    return max(min(math.ceil(2 * worker_count / 3), reachable_count), math.ceil(0.4 * worker_count))


def _is_valid_host(host: str) -> bool:
    """Returns whether the resolver and URLs accept `host`, as a name or an IP address."""
    if not _IP_ADDRESS_PATTERN.fullmatch(host):
        return _HOST_NAME_PATTERN.fullmatch(host) is not None
    try:
        ipaddress.ip_address(host)
    except ValueError:
        return False
    return True


def is_first_release_file(path: Path) -> bool:
    """Returns whether the valid cluster file at `path` was written by the first revision of release 0.1.0."""
    return _FIRST_RELEASE_KEY in tomllib.loads(path.read_text(encoding="utf-8-sig")).get("algorithm", {})


def _upgrade_keys(document: dict[str, Any]) -> dict[str, Any]:
    """Translates the keys that the cluster file of a stored run may have from an earlier release."""
    has_format = _FORMAT_KEY in document
    if (version := document.pop(_FORMAT_KEY, _FORMAT_VERSION)) != _FORMAT_VERSION:
        raise msgspec.ValidationError(f"{_FORMAT_KEY} = {version!r}, but this release reads only {_FORMAT_VERSION}")
    if not isinstance(algorithm := document.get("algorithm"), dict):
        return document
    # Release 0.1.0 wrote its defaults into the file. A stored run keeps those values through its manifest; a new run
    # must get the current defaults.
    pinned = [defaults for defaults in _FIRST_RELEASE_DEFAULTS if defaults.items() <= algorithm.items()]
    # `--template` of 0.1.0's second revision copied those defaults into a file that has every key and no "auto".
    is_copy = not has_format and len(pinned) > 1 and AUTO not in algorithm.values() and algorithm.keys() >= _COPIED_KEYS
    if _FIRST_RELEASE_KEY in algorithm or is_copy:
        algorithm.update((name, AUTO) for defaults in pinned for name in defaults)
    if algorithm.pop(_FIRST_RELEASE_KEY, None) == 1:
        algorithm.setdefault("batch_norm", "local")
    return document


def _quote_invalid_line(text: str, message: str) -> str:
    """Returns a suffix with the line of `text` that tomllib's `message` names, if it names one."""
    if not (location := re.search(r"\(at line (\d+), column \d+\)$", message)):
        return ""
    line = text.split("\n")[int(location[1]) - 1]
    return f": {line[:100]!a}"


def explain_validation_error(message: str) -> str:
    """Returns msgspec's `message` about a cluster file, with advice."""
    message = message.replace("`$.", "`").replace("Object contains ", "").replace("Object missing", "missing")
    if unknown := re.search(r"unknown field `(.*?)`(?: - at `(\w+))?", message):
        tables = {"run": RunSettings, "algorithm": AlgorithmSettings, "servers": ServerSpec, "workers": WorkerGroup}
        tables |= {"gate": GateSettings, "spares": SpareSpec, "auditors": AuditorSpec, "revoked": RevokedHost}
        fields = tables.get(unknown[2], ClusterFile).__struct_fields__
        return f"{message}; {_suggest_choice(unknown[1], fields)}"
    if invalid := re.search(r"Invalid enum value '?(.*?)'? - at `.*\.(\w+)`", message):
        if invalid[2] in ("outer_rate", "outer_momentum", "drift_gain", "drift_decay"):
            return f'{message}; use a number without quotes, or "{AUTO}"'
        field_types = get_type_hints(AlgorithmSettings) | {"role": Role, "second_moment": Literal[SecondMoment, Auto]}
        field_types["mode"] = GateMode
        choices = get_args(field_types[invalid[2]])
        return f"{message}; {_suggest_choice(invalid[1], list(map(str, choices)))}"
    hints = {
        "matching regex": "use 1 to 50 lowercase letters, digits and inner hyphens",
        "`datetime`": "write it with its UTC offset, as in 2030-01-31T06:00:00+01:00",
        "`array`": "write a list as [1, 2], and a table of servers or workers as [[servers]] or [[workers]]",
        "got `str`": "remove the quotes",
        "Expected `str`, got": "put the value in quotes",
    }
    return next((f"{message}; {hint}" for text, hint in hints.items() if text in message), message)


def _suggest_choice(value: str, choices: Sequence[str]) -> str:
    matches = difflib.get_close_matches(value.lower(), choices, n=1)
    return f"did you mean `{matches[0]}`?" if matches else f"use one of {', '.join(choices)}"
