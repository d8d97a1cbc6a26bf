"""The training methods that the time to accuracy compares, as options of `benchmarks.sweep.run_once`."""

from benchmarks.simulation.problem import Scenario
from pullpush.algorithm.adjusted_loss import STRENGTH
from pullpush.algorithm.defaults import resolve_settings
from pullpush.algorithm.settings import AUTO, AlgorithmSettings

STEP_SECONDS = 0.026
"""Of the median worker in the reference benchmark."""

_LOSSLESS = {"upload_bits": 32, "download_bits": 32}
METHODS = {
    "pullpush": {"outer_rate": AUTO, "outer_momentum": AUTO, "adjustment_strength": STRENGTH},
    "pullpush-tuned": {},
    # A peer gets the deadline, the shard weights, the outer optimizer, the adjusted loss and BatchNorm's statistics.
    "diloco": _LOSSLESS | {"rule": "mean", "pull": 1, "push": 0, "drift_gain": 0, "step_damping": 0},
}


def compute_round_seconds(local_steps, overhead_seconds):
    return local_steps * STEP_SECONDS + overhead_seconds


def get_outer_step(options):
    """Returns the outer rate, and the momentum's horizon in rounds."""
    settings = resolve_settings(
        AlgorithmSettings(outer_rate=options["outer_rate"], outer_momentum=options["outer_momentum"]),
        worker_count=Scenario.worker_count,
        round_count=options["round_count"],
        local_steps=options["local_steps"],
    )
    return settings.outer_rate, 1 / (1 - settings.outer_momentum)


def compute_decay_factor(options):
    """Returns the factor between the weight decay and the decay over the whole run, whose best value varies little."""
    outer_rate, horizon = get_outer_step(options)
    return options["learning_rate"] * outer_rate * horizon * options["round_count"] * options["local_steps"]
