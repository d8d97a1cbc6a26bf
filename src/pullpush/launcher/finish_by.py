"""Parses `--finish-by`.

A local time that daylight saving skips means the moment of the change, and a time that it repeats means the next
occurrence. Repeating the same duration, such as `8h`, keeps the run's original deadline.
"""

import bisect
import re
from datetime import UTC, datetime, time, timedelta

from pullpush.errors import ConfigError

_UNIT_SECONDS = {"h": 3600, "m": 60, "s": 1}
# `fromisoformat` alone reads T06.30 as 06:00:00.3, and the + of 2030-01-31+01:00 as the T.
_ISO_PATTERN = re.compile(r"\d{4}-?(\d\d-?\d\d|W\d\d-?\d?)([Tt _]\d\d(:?\d\d(:?\d\d([.,]\d+)?)?)? ?(Z|[+-][\d:]+)?)?")


def parse_finish_by(text: str, now: datetime) -> datetime:
    """Returns the time that `text` names: a duration (7h30m), the next local time of day (06:00) or an ISO time."""
    try:
        candidates = [candidate.astimezone() for candidate in _list_candidates(text, now)]
    except (ValueError, OverflowError):
        raise ConfigError(f"--finish-by {text}: expected a form like 7h30m, 06:00 or 2030-01-31T06:00+01:00") from None
    if result := min((candidate for candidate in candidates if candidate > now), default=None):
        return result
    raise ConfigError(f"--finish-by {text} is in the past")


def is_time_of_day(text: str) -> bool:
    """Returns whether `text` has a form like 06:00."""
    return re.fullmatch(r"\d\d?:\d\d(:\d\d)?", text) is not None


def _list_candidates(text: str, now: datetime) -> list[datetime]:
    if re.fullmatch(r"(\d+(\.\d+)?[hms])+", text):
        seconds = sum(float(count) * _UNIT_SECONDS[unit] for count, unit in re.findall(r"([\d.]+)(.)", text))
        return [now + timedelta(seconds=seconds)]
    if is_time_of_day(text):
        today = datetime.combine(now.astimezone().date(), time(*map(int, text.split(":"))))  # type: ignore[arg-type]
        return _resolve_local_time(today) + _resolve_local_time(today + timedelta(days=1))
    if not _ISO_PATTERN.fullmatch(text):
        raise ValueError(text)
    parsed = datetime.fromisoformat(text)
    return [parsed] if parsed.tzinfo else _resolve_local_time(parsed)


def _resolve_local_time(local_time: datetime) -> list[datetime]:
    """Returns both instants of a time that daylight saving repeats, and the transition for a time that it skips."""
    timestamps = sorted(local_time.replace(fold=fold).timestamp() for fold in (0, 1))
    if datetime.fromtimestamp(timestamps[0]) != local_time:
        seconds = range(int(timestamps[0]), int(timestamps[1]) + 1)
        timestamps = [seconds.start + bisect.bisect_left(seconds, local_time, key=datetime.fromtimestamp)]
    return [datetime.fromtimestamp(timestamp, UTC) for timestamp in timestamps]
