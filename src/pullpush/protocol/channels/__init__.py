"""Payloads that each round carries besides the parameters. To add one, subclass Channel and list it in CHANNELS."""

from collections.abc import Iterable

from pullpush.protocol.channels.buffers import BufferChannel
from pullpush.protocol.channels.interface import Channel
from pullpush.protocol.layout import Layout

CHANNELS: dict[str, type[Channel]] = {
    "buffers": BufferChannel,
}
"""The channel classes by their name in `Manifest.channels`. A new run has all channels; a stored run keeps its own."""


def create_channels(names: Iterable[str], layout: Layout) -> dict[str, Channel]:
    """Returns the channels that a manifest names."""
    return {name: CHANNELS[name](layout) for name in names}
