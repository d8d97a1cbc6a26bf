"""The step count that the trainers take from the run, so that it is equal on all workers and in a replay."""

from pullpush.worker.torch.worker import Worker


def count_run_steps(worker: Worker) -> int:
    """Returns the steps of the run's schedule that precede the worker's next step. Call it after `begin_epoch`."""
    run = worker.config.run
    return worker.round.schedule_round * run.local_steps + worker.step_count if worker.round else run.total_steps


def has_skipped_multiple(previous_count: int, step_count: int, interval: int) -> bool:
    """Returns whether a jump from `previous_count` to `step_count` has passed or reached a multiple of `interval`."""
    return interval > 0 and step_count // interval > previous_count // interval
