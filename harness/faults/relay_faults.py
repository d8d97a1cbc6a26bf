"""Workers that misbehave as relays and are otherwise honest. They need a cluster with `relay=True`."""

import ctypes
import os
import signal

from pullpush.worker.relay.download import FRAME_HEADER, RelayedDownload
from pullpush.worker.relay.listener import RelayListener


class RelayControl(ctypes.Structure):
    """Shared memory through which the test steers and observes one worker's relay."""

    _fields_ = (
        ("behavior", ctypes.c_char * 32),  # A key of BEHAVIORS, or empty for an honest relay.
        ("misbehavior_count", ctypes.c_int),
        ("received_piece_count", ctypes.c_int),  # From peers, with the right hash or not needed anymore.
        ("rejected_piece_count", ctypes.c_int),
    )


def _flip_last_bit(writer, frame):
    writer.write(frame[:-1] + bytes([frame[-1] ^ 1]))


def _send_as_next_piece(writer, frame):
    tag, number = FRAME_HEADER.unpack_from(frame)
    writer.write(FRAME_HEADER.pack(tag, number + 1) + frame[FRAME_HEADER.size :])


def _close_inside_frame(writer, frame):
    writer.write(frame[: len(frame) // 2])
    writer.close()


def _stop_inside_frame(writer, frame):
    writer.write(frame[: len(frame) // 2])
    os.kill(os.getpid(), signal.SIGSTOP)


BEHAVIORS = {
    "lying": _flip_last_bit,
    "misnumbering": _send_as_next_piece,
    "repeating": lambda writer, frame: writer.write(100 * frame),
    "stalling": lambda writer, frame: None,
    "disconnecting": _close_inside_frame,
    "leaving": _stop_inside_frame,
}
"""What a relay does in place of sending a frame."""


def install_relay_faults(control):
    """Makes this process follow `control`."""
    send_share, add_peer_piece = RelayListener._send_share, RelayedDownload.add_peer_piece

    class FaultyWriter:
        def __init__(self, writer):
            self._writer = writer
            self.is_closing, self.drain = writer.is_closing, writer.drain

        def write(self, frame):
            if behavior := BEHAVIORS.get(control.behavior.decode()):
                control.misbehavior_count += 1
                behavior(self._writer, bytes(frame))
            else:
                self._writer.write(frame)

    async def count_piece(download, number, piece):
        is_valid = await add_peer_piece(download, number, piece)
        control.received_piece_count += is_valid
        control.rejected_piece_count += not is_valid
        return is_valid

    RelayListener._send_share = lambda listener, writer, *arguments: send_share(
        listener, FaultyWriter(writer), *arguments
    )
    RelayedDownload.add_peer_piece = count_piece


def corrupt_relays(behavior, cluster, generator):
    """Restarts f workers first, since peers avoid a relay that has lied in an earlier fault."""
    names = generator.sample(cluster.get_names("worker"), cluster.config.byzantine_count)
    controls = [cluster.processes[name].relay for name in names]
    cluster.kill(*names)
    for control in controls:
        control.behavior, control.misbehavior_count = behavior.encode(), 0
    cluster.start(*names)
    cluster.wait_until(lambda: all(control.misbehavior_count for control in controls), f"{names} are {behavior} relays")
    if behavior == "leaving":
        cluster.kill(*names)
    yield " ".join(names)
    for control in controls:
        control.behavior = b""
    cluster.start(*names)
