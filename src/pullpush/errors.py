"""The exceptions that pullpush raises. Each message names the cause."""

from pullpush.config_error_file import record_config_error


class PullPushError(Exception):
    """Base class."""


class ConfigError(PullPushError):
    """The cluster file, the credentials or the model cannot be used as given."""

    def __init__(self, *arguments: object) -> None:
        super().__init__(*arguments)
        record_config_error(str(self))


class DeletedRoundError(ConfigError):
    """The replicas have deleted a round. `archive` is the directory or the URL that holds it."""

    def __init__(self, message: str, archive: str) -> None:
        super().__init__(message)
        self.archive = archive


class UnavailableError(PullPushError):
    """A server, or a majority of them, did not answer. Trying again may succeed."""


class DiskFullError(UnavailableError):
    """A server waits for space on its disk."""


class IntegrityError(PullPushError):
    """Stored or received data does not match its hash or its parent."""


class RunFailedError(PullPushError):
    """The run cannot continue, for example because training diverged. Committed rounds are intact."""


class RefusedError(PullPushError):
    """A server declined a request. `reason` is a short code; docs/guarantees.md lists them."""

    def __init__(self, reason: str, detail: str) -> None:
        super().__init__(f"{reason}: {detail}")
        self.reason = reason
        self.detail = detail


class CrashLoopError(PullPushError):
    """So many processes keep exiting that the run cannot make progress."""


class OverdueError(PullPushError):
    """`run.finish_by` passed before the last round was committed."""


class DegradedRunError(PullPushError):
    """The run finished, but most of its schedule was skipped or a site was absent from most rounds."""


class RejectedModelError(PullPushError):
    """The evaluations show that the model is worse than an earlier one of its run, or they are incomplete."""


class WorkerConfigError(ConfigError):
    """A worker process exited with a ConfigError, which no restart can fix."""
