"""Test-only patches that a forked server or worker applies to itself: fault points, clocks and disks."""

import asyncio
import contextlib
import ctypes
import errno
import functools
import inspect
import os
import signal
import stat
import time

from aiohttp.web import StreamResponse

from pullpush.server.aggregator.service import Aggregator
from pullpush.server.aggregator.uploads import Uploads
from pullpush.server.commit_log.etcd import EtcdLog
from pullpush.server.coordinator import leader, pacing
from pullpush.server.coordinator.pacing import Pace
from pullpush.server.coordinator.recovery import RunState
from pullpush.server.coordinator.term import Term
from pullpush.server.replica.chain import Chain
from pullpush.server.replica.membership_register import MembershipRegister
from pullpush.server.replica.repair import RepairingSource
from pullpush.storage.store import Store
from pullpush.worker.array_worker import ArrayWorker
from pullpush.worker.downloader import Downloader

POINTS = {
    "coordinator": {
        "sealed": ("before", leader, "prepare_attempt"),
        "stored": ("before", EtcdLog, "swap_head"),
        "logged": ("after", EtcdLog, "swap_head"),
        "replicated": ("before", RunState, "advance_head"),
    },
    "aggregator": {
        "received": ("after", Uploads, "receive"),
        "sealed": ("before", Aggregator, "_handle_reduce"),
        "streaming": ("after", StreamResponse, "write"),
        "reduced": ("after", Aggregator, "_handle_reduce"),
    },
    "replica": {
        "preparing": ("before", Chain, "prepare_candidate"),
        "prepared": ("after", Chain, "prepare_candidate"),
        "recording": ("before", Store, "write_record"),
        "recorded": ("after", Store, "write_record"),
    },
    "worker": {
        "training": ("after", ArrayWorker, "begin_round"),
        "uploading": ("before", Downloader, "enable_prefetch"),
        "committed": ("after", ArrayWorker, "_upload_until_commit"),
        "downloading": ("before", Downloader, "download_blob"),
    },
}
"""The points that every round passes, by role. At `streaming`, a reply has sent its first chunk."""
MEMBERSHIP_POINTS = {
    "coordinator": {
        "proposing": ("before", Term, "_store_membership"),
        "proposed": ("after", Term, "_store_membership"),
    },
    "replica": {
        "accepting": ("before", MembershipRegister, "store_state"),
        "accepted": ("after", MembershipRegister, "store_state"),
    },
}
"""The points that every change of the membership passes."""

# Two unused permission bits tell what a power loss would keep. They follow the inode through renames and copies.
_CONTENT_SYNCED = stat.S_IXUSR
_NAME_SYNCED = stat.S_IXGRP


class Control(ctypes.Structure):
    """Shared memory through which the test steers one process."""

    _fields_ = (
        ("point", ctypes.c_char * 32),  # The process clears it and stops itself when it gets there.
        ("wall_offset_seconds", ctypes.c_double),
        ("monotonic_offset_seconds", ctypes.c_double),
        ("is_disk_full", ctypes.c_bool),
        ("is_background_copy_stalled", ctypes.c_bool),
        ("is_next_round_final", ctypes.c_bool),
    )


def install_instruments(role, control):
    for name, (position, owner, attribute) in (POINTS.get(role, {}) | MEMBERSHIP_POINTS.get(role, {})).items():
        _add_point(control, name, position, owner, attribute)
    read_monotonic_clock = time.monotonic
    read_wall_clock = time.time
    time.monotonic = lambda: read_monotonic_clock() + control.monotonic_offset_seconds
    if role not in ("worker", "reader"):  # Their wall clock stamps the history.
        time.time = lambda: read_wall_clock() + control.wall_offset_seconds
    if role == "replica":
        _track_synced_files(control)
        _add_background_copy_switch(control)
    if role == "coordinator":
        _add_final_round_switch(control)


def _add_background_copy_switch(control):
    """Stands for a history that takes long to copy."""
    repair_round = RepairingSource.repair_round

    async def repair_once_allowed(*arguments):
        while control.is_background_copy_stalled:
            await asyncio.sleep(0.05)
        await repair_round(*arguments)

    RepairingSource.repair_round = repair_once_allowed


def _add_final_round_switch(control):
    plan_pace = pacing.plan_pace

    def plan_or_finish(**arguments):
        if control.is_next_round_final:
            return Pace(arguments["round_count"], arguments["local_steps"])
        return plan_pace(**arguments)

    pacing.plan_pace = plan_or_finish


def _add_point(control, name, position, owner, attribute):
    original = getattr(owner, attribute)

    def stop_if_armed(current_position):
        if current_position == position and control.point == name.encode():
            control.point = b""
            signal.raise_signal(signal.SIGSTOP)

    def call_original(*arguments, **options):
        stop_if_armed("before")
        result = original(*arguments, **options)
        stop_if_armed("after")
        return result

    async def call_original_async(*arguments, **options):
        stop_if_armed("before")
        result = await original(*arguments, **options)
        stop_if_armed("after")
        return result

    wrapper = call_original_async if inspect.iscoroutinefunction(original) else call_original
    setattr(owner, attribute, functools.wraps(original)(wrapper))


def _track_synced_files(control):
    """Makes fsync mark what it has made durable, for `drop_unsynced_writes`."""
    fsync = os.fsync
    replace = os.replace
    renamed = {}  # By directory, once the process has synced it.

    def add_mode(path, bit):
        os.chmod(path, os.stat(path).st_mode | bit)

    def track_fsync(descriptor):
        if not stat.S_ISDIR(os.fstat(descriptor).st_mode):
            if control.is_disk_full:
                raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
            fsync(descriptor)
            return add_mode(descriptor, _CONTENT_SYNCED)
        directory = os.readlink(f"/proc/self/fd/{descriptor}")
        if directory not in renamed:
            renamed[directory] = set()
            renamed[directory].update(entry.path for entry in os.scandir(directory) if entry.is_file())
        paths = set(renamed[directory])
        fsync(descriptor)
        for path in paths:
            if not path.endswith(".tmp"):
                with contextlib.suppress(FileNotFoundError):
                    add_mode(path, _NAME_SYNCED)
        renamed[directory] -= paths

    def track_replace(source, target):
        if os.path.exists(target):
            add_mode(source, os.stat(target).st_mode & _NAME_SYNCED)
        replace(source, target)
        resolved_target = os.path.realpath(target)
        renamed.get(os.path.dirname(resolved_target), set()).add(resolved_target)

    os.fsync = track_fsync
    os.replace = track_replace


def drop_unsynced_writes(directory):
    """Does to a killed replica's directory the worst that a power loss may do."""
    for path in directory.glob("rounds/*"):
        mode = path.stat().st_mode
        if not mode & _NAME_SYNCED:
            path.unlink()
        elif not mode & _CONTENT_SYNCED:
            os.truncate(path, 0)
    if (path := directory / "membership").exists() and not path.stat().st_mode & _CONTENT_SYNCED:
        os.truncate(path, 0)
