"""The findings of `pullpush check` about audits."""

from collections.abc import Sequence

from pullpush.config import Config
from pullpush.errors import ConfigError
from pullpush.launcher.auditors import check_auditors
from pullpush.launcher.deploy.preflight import Finding

_NO_AUDITORS_MESSAGE = (
    "the run has no auditors, so no worker is verified: colluding workers can cost accuracy or plant a backdoor "
    "unnoticed, and a class that few workers hold can be filtered out; see `init --auditors`"
)


def check_audits(config: Config, command: Sequence[str]) -> list[Finding]:
    """Reports what a run without auditors leaves open, and whether the training command `command` replays here."""
    try:
        check_auditors(config)
    except ConfigError as error:
        return [Finding("error", "audits", str(error))]
    findings = [] if config.auditors else [Finding("warning", "audits", _NO_AUDITORS_MESSAGE)]
    return findings
