"""Reads a round that the gate needs from the archive, once a retention has deleted it on the replicas."""

from collections.abc import Callable
from typing import TypeVar

from pullpush.client import Client
from pullpush.errors import DeletedRoundError, IntegrityError

_Result = TypeVar("_Result")


def read_round(client: Client, round_number: int, read: Callable[[Client], _Result]) -> _Result:
    """Returns `read(client)`, or `read` of a client of the archive that holds `round_number`."""
    try:
        return read(client)
    except DeletedRoundError as error:
        location = error.archive
    with Client(location) as archive:
        if archive.get_records(round_number, round_number) != client.get_records(round_number, round_number):
            raise IntegrityError(f"round {round_number} in {location} is not that of this run")
        return read(archive)
