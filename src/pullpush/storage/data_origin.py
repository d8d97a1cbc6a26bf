"""Tells the data directory that a one-host run's servers use from a copy of it, and from another run's."""

import contextlib
import ipaddress
import os
import socket
from collections.abc import Sequence
from pathlib import Path

import msgspec

from pullpush.config import Config
from pullpush.errors import ConfigError, IntegrityError
from pullpush.files import read_checked, write_durably
from pullpush.protocol.records import Record
from pullpush.storage.store import Store

RUN_ID_FILE_NAME = "run.id"
LAUNCH_FILE_NAME = "launch.json"
"""Marks the output directory of `demo` or `run`, which has every replica's directory."""
_LIVE_ROUND_FILE_NAME = "live-round"


class _LaunchHead(msgspec.Struct):
    head_position: tuple[int, int] | None = None


def _get_server_file(config: Config, host: str, suffix: str) -> Path:
    return config.resolve_path(config.run.data_directory, f"server-{host}.{suffix}")


def record_origin(config: Config, host: str) -> None:
    """Stores the inode of the lock file of `pullpush server`. A rename keeps the inode, and a copy does not."""
    path = _get_server_file(config, host, "origin")
    address_path = _get_server_file(config, host, "address")
    with contextlib.suppress(OSError):
        _record_directory(config, host)
    with contextlib.suppress(OSError):  # Servers must start on a full disk too.
        path.unlink(missing_ok=True)
        address_path.unlink(missing_ok=True)
        write_durably(path, [str(_get_server_file(config, host, "lock").stat().st_ino).encode()])
        write_durably(_get_server_file(config, host, "bundle"), [os.fsencode(config.path.parent.resolve())])
        write_durably(address_path, [" ".join(_resolve_addresses(host)).encode()])


def _record_directory(config: Config, host: str) -> None:
    """Adds the data directory to the list of those that this run's servers have used, in each of them."""
    path = _get_server_file(config, host, "paths")
    directories = {*_list_used_directories(config, host), path.parent.resolve()}
    for directory in directories:
        with contextlib.suppress(OSError):
            write_durably(directory / path.name, [b"\0".join(map(os.fsencode, sorted(directories)))])


def _list_used_directories(config: Config, host: str) -> list[Path]:
    """Returns the directories of `_record_directory` that still hold this run on this machine."""
    path = _get_server_file(config, host, "paths")
    directories = []
    for name in path.read_bytes().split(b"\0") if path.exists() else ():
        directory = Path(os.fsdecode(name))
        with contextlib.suppress(OSError):
            if _has_same_run(directory, path.parent):
                directories.append(directory)
    return directories


class OutdatedDirectoryMarker:
    """Marks the run's other data directories once this one has a later round, since it may be renamed afterwards."""

    def __init__(self, config: Config, host: str) -> None:
        names = [replica.name for replica in config.get_servers("replica")]
        self._stores = [Store(config.get_data_directory(name)) for name in names]
        self._next_rounds: dict[Path, int] = {}
        with contextlib.suppress(OSError):
            for directory in _list_used_directories(config, host):
                if not directory.samefile(config.resolve_path(config.run.data_directory)):
                    self._next_rounds[directory] = 1 + max(Store(directory / name).find_last_round() for name in names)

    def mark_directories(self) -> None:
        """Writes the first round that a directory lacks into it, if that round is stored here."""
        for directory, round_number in list(self._next_rounds.items()):
            with contextlib.suppress(OSError):
                if any(store.get_path(round_number, "record").exists() for store in self._stores):
                    del self._next_rounds[directory]
                    if _has_same_run(directory, self._stores[0].directory.parent):
                        write_durably(directory / _LIVE_ROUND_FILE_NAME, [str(round_number).encode()])


def _has_same_run(first: Path, second: Path) -> bool:
    return (first / RUN_ID_FILE_NAME).read_bytes() == (second / RUN_ID_FILE_NAME).read_bytes()


def _resolve_addresses(host: str) -> set[str]:
    """Returns the addresses of `host` that other machines could use too. Raises OSError if it does not resolve."""
    addresses = {str(address[0]) for *_, address in socket.getaddrinfo(host, 0, type=socket.SOCK_DGRAM)}
    return {address for address in addresses if not ipaddress.ip_address(address).is_loopback}


def _is_local_address(address: str) -> bool:
    family = socket.AF_INET6 if ":" in address else socket.AF_INET
    with contextlib.suppress(OSError), socket.socket(family, socket.SOCK_DGRAM) as probe:
        probe.bind((address, 0))
        return True
    return False


def record_live_head(config: Config, stores: Sequence[Store], head_round: int) -> None:
    """Records it if the replicas that answered with `head_round` use other directories than `stores`."""
    path = config.resolve_path(config.run.data_directory, _LIVE_ROUND_FILE_NAME)
    if not stores or has_foreign_data(config):
        return
    with contextlib.suppress(OSError):
        if any(store.get_path(head_round, "record").exists() for store in stores):
            path.unlink(missing_ok=True)
        elif any(store.rounds_directory.is_dir() for store in stores) and _read_live_round(path) < head_round:
            write_durably(path, [str(head_round).encode()])


def _read_live_round(path: Path) -> int:
    with contextlib.suppress(OSError, ValueError):
        return int(path.read_bytes())
    return -1


def get_head_marker_path(config: Config, name: str) -> Path:
    """Returns the file, outside the data directory, in which replica `name` keeps the position of its head."""
    return config.resolve_path(f"{name}.head")


def read_marked_position(config: Config, name: str) -> tuple[int, int] | None:
    """Returns the position in a replica's head marker, or None if that is missing, damaged or another run's."""
    return _read_head_marker(config, get_head_marker_path(config, name))


def _read_head_marker(config: Config, path: Path) -> tuple[int, int] | None:
    with contextlib.suppress(OSError, IntegrityError):
        content = read_checked(path).data
        run_id, position = msgspec.json.decode(content, type=tuple[bytes, tuple[int, int] | None])
        is_own = run_id == (config.credentials_directory / RUN_ID_FILE_NAME).read_bytes()
        return position if is_own else None
    return None


def _list_recorded_positions(config: Config) -> list[tuple[int, int] | None]:
    """Returns the heads in LAUNCH_FILE_NAME, and in the markers beside this cluster file and that of `server`."""
    positions = []
    with contextlib.suppress(OSError, ValueError):
        content = config.resolve_path(LAUNCH_FILE_NAME).read_bytes()
        positions.append(msgspec.json.decode(content, type=_LaunchHead).head_position)
    for replica in config.get_servers("replica"):
        path = get_head_marker_path(config, replica.name)
        positions.append(_read_head_marker(config, path))
        with contextlib.suppress(OSError, ValueError):
            bundle_directory = os.fsdecode(_get_server_file(config, replica.host, "bundle").read_bytes())
            positions.append(_read_head_marker(config, Path(bundle_directory, path.name)))
    return positions


def is_data_outdated(config: Config, head: Record) -> bool:
    """Returns whether a head marker, a reader or a copy has a later round, or the host is another machine."""
    if any(position and position > head.position for position in _list_recorded_positions(config)):
        return True
    last_round = head.round
    if _read_live_round(config.resolve_path(config.run.data_directory, _LIVE_ROUND_FILE_NAME)) > last_round:
        return True
    host = config.get_servers("replica")[0].host
    with contextlib.suppress(OSError):
        for directory in _list_used_directories(config, host):
            stores = [Store(directory / replica.name) for replica in config.get_servers("replica")]
            is_copy = not directory.samefile(config.resolve_path(config.run.data_directory))
            if is_copy and any(store.find_last_round() > last_round for store in stores):
                return True
    with contextlib.suppress(OSError):
        recorded = _get_server_file(config, host, "address").read_text(errors="replace").split()
        if recorded and (addresses := _resolve_addresses(host)):
            return addresses.isdisjoint(recorded) and not any(map(_is_local_address, addresses))
    return False


def is_data_copy(config: Config) -> bool:
    """Returns whether `pullpush server` wrote the data directory's files elsewhere, or as another host."""
    if not any(config.resolve_path(config.run.data_directory).glob("server-*.lock")):
        return False
    host = config.get_servers("replica")[0].host
    lock_path = _get_server_file(config, host, "lock")
    if not lock_path.exists():
        return True
    try:
        return _get_server_file(config, host, "origin").read_bytes() != str(lock_path.stat().st_ino).encode()
    except FileNotFoundError:  # Earlier releases recorded only the machine, in the lock file.
        return lock_path.read_text(errors="replace").partition(" ")[2] not in ("", socket.gethostname())


def has_foreign_data(config: Config) -> bool:
    """Returns whether the data directory has a run id that differs from that of the credentials."""
    try:
        stored_id = config.resolve_path(config.run.data_directory, RUN_ID_FILE_NAME).read_bytes()
        return stored_id != (config.credentials_directory / RUN_ID_FILE_NAME).read_bytes()
    except OSError:  # Only `init` writes an id, and the directory may be on another machine.
        return False


def check_run_id(config: Config) -> None:
    """Raises ConfigError if `has_foreign_data`. Each server checks it, since a bundle can change before a restart."""
    if has_foreign_data(config):
        raise ConfigError(
            f"{config.resolve_path(config.run.data_directory)} holds an earlier run; copy this bundle to a new "
            f"directory, or delete {RUN_ID_FILE_NAME} there to resume that run with these credentials"
        )
