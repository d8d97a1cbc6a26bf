"""Reloads the cluster file during a run."""

import asyncio
import logging
from collections.abc import AsyncIterator, Callable

from pullpush.config import Config
from pullpush.errors import ConfigError
from pullpush.protocol.records import get_fixed_settings

_POLL_SECONDS = 2.0

_logger = logging.getLogger(__name__)


async def watch_cluster_file(
    config: Config, are_settings_fixed: Callable[[], bool] = lambda: True
) -> AsyncIterator[Config]:
    """Yields each later version of `config` that is valid and that the run can adopt. Logs why others are ignored."""
    loaded_version = logged_error = None
    while True:
        await asyncio.sleep(_POLL_SECONDS)
        try:
            status = config.path.stat()
            version = status.st_ino, status.st_size, status.st_mtime_ns
            if version == loaded_version:
                continue
            config = _reload_config(config) if are_settings_fixed() else Config.load(config.path)
        except (OSError, ConfigError) as error:  # The next poll retries, since the error may be transient.
            if str(error) != logged_error:
                _logger.warning("ignoring the changed cluster file: %s", error)
            logged_error = str(error)
        else:
            loaded_version, logged_error = version, None
            yield config


def _reload_config(previous: Config) -> Config:
    config = Config.load(previous.path)
    if get_fixed_settings(config) != get_fixed_settings(previous):
        raise ConfigError("rounds, local_steps and [algorithm] cannot change during a run")
    return config
