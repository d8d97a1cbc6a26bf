"""The exceptions that pullpush raises. Each message names the cause."""


class PullPushError(Exception):
    """The base class of all pullpush exceptions."""


class ConfigError(PullPushError):
    """The cluster file, the credentials or the model cannot be used as given."""


class EmptyShardError(ConfigError):
    """A worker's loader has no batch. Unlike other ConfigErrors, it concerns one worker's data and not the script."""


class UnavailableError(PullPushError):
    """A server, or a majority of them, did not answer. Trying again may succeed."""


class IntegrityError(PullPushError):
    """Stored or received data does not match its hash or its parent."""


class SupersededError(UnavailableError):
    """A download failed, and its round is old enough to be deleted. A newer snapshot replaces it."""


class RunFailedError(PullPushError):
    """The run cannot continue, for example because training diverged. Committed rounds are intact."""


class RefusedError(PullPushError):
    """A server declined a request. `reason` is a short code; docs/guarantees.md lists them."""

    def __init__(self, reason: str, detail: str) -> None:
        super().__init__(f"{reason}: {detail}")
        self.reason = reason
        self.detail = detail


class CrashLoopError(PullPushError):
    """Processes exit so often that the run cannot make progress."""


class EarlyExitError(CrashLoopError):
    """A training script exited with code 0 before it had the final model."""


class PostProcessingError(PullPushError):
    """The run has finished, but a training script failed afterwards."""


class OverdueError(PullPushError):
    """`run.finish_by` passed before the last round was committed."""


class RejectedModelError(PullPushError):
    """The promotion gate rejects the run's model, or lacks the evaluations to accept it."""


class DegradedRunError(PullPushError):
    """The run finished, but most of its schedule was skipped or a site was absent from most rounds."""


class WorkerConfigError(ConfigError):
    """A worker process exited with a ConfigError, which no restart can fix."""
