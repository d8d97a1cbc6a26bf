"""The findings of `pullpush check` about audits."""

import os
from collections.abc import Sequence

from pullpush.config import Config
from pullpush.errors import ConfigError
from pullpush.launcher.auditors import check_auditors, get_thread_environment
from pullpush.launcher.deploy.preflight import Finding

_NO_AUDITORS_MESSAGE = (
    "the run has no auditors, so no worker is verified: colluding workers can cost accuracy or plant a backdoor "
    "unnoticed, and a class that few workers hold can be filtered out; see `init --auditors`"
)


def check_audits(config: Config, command: Sequence[str]) -> list[Finding]:
    """Warns if the run has no auditors, and checks that a round of `command` replays exactly on this host."""
    try:
        check_auditors(config)
    except ConfigError as error:
        return [Finding("error", "audits", str(error))]
    findings = [] if config.auditors else [Finding("warning", "audits", _NO_AUDITORS_MESSAGE)]
    if not command:
        message = "the script was not replayed; give the training command after `--` on a host that has its data"
        return findings or [Finding("warning", "audits", message)]
    from pullpush.auditor.self_test import check_replay  # Imports torch, which a server host may lack.

    os.environ.update(get_thread_environment(config, None))
    try:
        environment = check_replay(config, command)
    except ConfigError as error:
        return [*findings, Finding("error" if config.auditors else "warning", "audits", str(error))]
    details = ", ".join(f"{name} {value}" for name, value in environment.items())
    return [*findings, Finding("ok", "audits", f"a round of worker 0 replays exactly, with {details}")]
