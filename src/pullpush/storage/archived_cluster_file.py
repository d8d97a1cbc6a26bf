"""The cluster file that an archive gets: the run's own, without the edits that the run ignores."""

import itertools
import logging
from pathlib import Path
from typing import Any

import msgspec
from msgspec.structs import replace

from pullpush.algorithm.settings import AUTO, AlgorithmSettings
from pullpush.config import Config
from pullpush.errors import ConfigError
from pullpush.files import write_atomically
from pullpush.protocol.records import Record, compute_settings_hash, get_fixed_settings, resolve_fixed_settings

_logger = logging.getLogger(__name__)


def _find_initial_settings(config: Config, first_record: Record) -> dict[str, Any] | None:
    """Returns the fixed settings of round 0 with each "auto" unresolved, or None if its release had other settings."""
    assert first_record.manifest is not None
    stored = first_record.manifest.settings
    fields = get_fixed_settings(config).keys()
    defaults = msgspec.structs.asdict(AlgorithmSettings())
    auto_fields = {f"algorithm.{name}" for name, default in defaults.items() if default == AUTO}
    choices = [(stored.get(field), AUTO) if field in auto_fields else (stored.get(field),) for field in fields]
    candidates = (dict(zip(fields, values, strict=True)) for values in itertools.product(*choices))
    return next((values for values in candidates if compute_settings_hash(values) == first_record.config_hash), None)


def _restore_fixed_settings(config: Config, first_record: Record) -> Config:
    """Returns `config` without edits of the settings that round 0 has fixed, or `config` itself if it has none."""
    assert first_record.manifest is not None
    initial = _find_initial_settings(config, first_record)
    stored = initial or first_record.manifest.settings
    run = replace(
        config.run,
        rounds=stored.get("run.rounds", config.run.rounds),
        local_steps=stored.get("run.local_steps", config.run.local_steps),
    )
    values = {
        name: stored[f"algorithm.{name}"]
        for name, value in msgspec.structs.asdict(config.algorithm).items()
        if value != stored.get(f"algorithm.{name}", value) and (initial or value != AUTO)
    }
    if run == config.run and not values:
        return config
    if (run.min_local_steps or 0) > run.local_steps:
        run = replace(run, min_local_steps=None)
    document = replace(config.document, run=run, algorithm=replace(config.algorithm, **values))
    # Restores "auto" where possible, or runs from this template would inherit a number.
    for name, value in values.items():
        if not initial and getattr(AlgorithmSettings(), name) == AUTO:
            candidate = replace(document, algorithm=replace(document.algorithm, **{name: AUTO}))
            if resolve_fixed_settings(Config(candidate, config.path))[f"algorithm.{name}"] == value:
                document = candidate
    return Config(document, config.path)


def copy_cluster_file(source: Path, target: Path, last_valid_config: Config | None, first_record: Record) -> bool:
    """Copies `source` without the edits that the run ignores, and returns whether `target` is a valid cluster file.

    `last_valid_config` is None if `source` is archived. Otherwise it replaces a `source` that is missing or invalid.
    """
    content = source.read_bytes() if source.exists() else None
    try:
        config = Config.load(source)
        is_valid = source.read_bytes() == content  # An editor may have saved it between the reads.
    except (ConfigError, FileNotFoundError):
        is_valid = False
    if last_valid_config and not is_valid:
        _restore_fixed_settings(last_valid_config, first_record).document.save(target)
    elif last_valid_config and (restored := _restore_fixed_settings(config, first_record)) is not config:
        _logger.warning("%s changes settings that round 0 has fixed, so the archive gets the run's values", source)
        restored.document.save(target)
    elif content is not None:
        write_atomically(target, [content])
    return is_valid or last_valid_config is not None
