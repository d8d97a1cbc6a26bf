"""The runs behind docs/accuracy.md. A row holds the fields of Scenario and AlgorithmSettings that it changes."""


def _set_rates(learning_rate: float, weight_decay: float) -> dict:
    return {"learning_rate": learning_rate, "weight_decay": weight_decay}


def _create_baseline(learning_rate: float, weight_decay: float) -> dict:
    return {"is_baseline": True} | _set_rates(learning_rate, weight_decay)


def _compare(label: str, scenario: dict, baseline: dict, local: dict) -> dict[str, dict]:
    return {f"{label}, baseline": scenario | baseline, f"{label}, pullpush": scenario | _README_LOOP | local}


def apply_scenario(scenario: dict, rows: dict[str, dict]) -> dict[str, dict]:
    """Returns `rows`, each with the options of `scenario` that it does not set."""
    return {label: scenario | row for label, row in rows.items()}


SMALL_FLEET = {"worker_count": 64}
SHORT_RUN = SMALL_FLEET | {"round_count": 100}
_README_LOOP = {"has_input_shape": True}
_SHORT_REGIME = {"round_count": 1500, "local_steps": 100}
_NIGHT_REGIME = {"round_count": 1900}
_SMALL_NIGHT = SMALL_FLEET | _NIGHT_REGIME
_STAGGERED = {"stagger_fraction": 0.12}
_SHORT_NIGHTS = SMALL_FLEET | {"round_count": 150, "local_steps": 100, "night_count": 4}
_EIGHT_BITS = {"download_bits": 8}
"""The default when these rows were measured. 3 bits differ by -0.03 +- 0.04 points: see journal/compression.md."""
_RESNET = {"task": "resnet", "round_count": 200, "local_steps": 20}
_PLAIN_AVERAGE = {"is_peer": True, "outer_rate": 1, "outer_momentum": 0}

TARGET_BASELINE = SMALL_FLEET | {"round_count": 30, "local_steps": 500} | _create_baseline(0.4, 2e-4)
"""Time to accuracy ends at one point below this run."""
METHODS = {
    "pullpush": _README_LOOP | _EIGHT_BITS,
    "diloco": {"is_peer": True, "outer_rate": 1.3, "outer_momentum": 0.9},
    "averaging": _PLAIN_AVERAGE,
}
_LADDERS = {  # (method, data, local steps): (tuned options, the lengths of the runs)
    ("pullpush", "skewed", 50): ({"learning_rate": 0.07}, (200, 400)),
    ("pullpush", "skewed", 100): ({"learning_rate": 0.07}, (125, 250)),
    ("pullpush", "skewed", 500): ({"learning_rate": 0.05}, (60, 120)),
    ("diloco", "skewed", 50): ({"learning_rate": 0.05}, (250, 500)),
    ("diloco", "skewed", 100): ({"learning_rate": 0.05}, (175, 350)),
    ("diloco", "skewed", 500): ({"learning_rate": 0.025}, (125, 250)),
    ("averaging", "skewed", 100): ({"learning_rate": 0.05}, (1500,)),
    ("pullpush", "shuffled", 50): ({"learning_rate": 0.07}, (140, 280)),
    ("pullpush", "shuffled", 100): ({"learning_rate": 0.07}, (80, 160)),
    ("pullpush", "shuffled", 500): ({"learning_rate": 0.05}, (30, 60)),
    ("diloco", "shuffled", 50): ({"learning_rate": 0.05}, (140, 280)),
    ("diloco", "shuffled", 100): ({"learning_rate": 0.05}, (80, 160)),
    ("diloco", "shuffled", 500): ({"learning_rate": 0.05, "outer_momentum": 0.8}, (30, 60)),
    ("averaging", "shuffled", 100): ({"learning_rate": 0.1}, (250, 500)),
    ("averaging", "shuffled", 500): ({"learning_rate": 0.07}, (75, 150)),
}


def _list_ladder_runs(method: str, data: str, local_steps: int, options: dict, lengths: tuple[int, ...]) -> list[dict]:
    shared = SMALL_FLEET | METHODS[method] | ({"is_shuffled": True} if data == "shuffled" else {})
    shared |= {"local_steps": local_steps, "weight_decay": 2e-4} | options
    return [shared | {"round_count": length} for length in lengths]


LADDERS = {key: _list_ladder_runs(*key, *value) for key, value in _LADDERS.items()}
"""Runs of rising length, each with a whole schedule, by method, data and H. See journal/round-counts.md."""

# The baselines are the best points of the grids in journal/recipe.md and journal/resnet-task.md.
SUITES = {
    "custom": {"pullpush": _README_LOOP},
    "short": _compare("mixture", {}, _create_baseline(0.2, 1e-4), _SHORT_REGIME)
    | _compare("long-tail", {"task": "long-tail"}, _create_baseline(0.3, 1e-4), _SHORT_REGIME)
    | _compare("cnn", {"task": "cnn"}, _create_baseline(0.6, 5e-5), _SHORT_REGIME | _set_rates(0.03, 1e-4)),
    "night": _compare("mixture", _NIGHT_REGIME, _create_baseline(0.05, 1e-4), {})
    | _compare("long-tail", _NIGHT_REGIME | {"task": "long-tail"}, _create_baseline(0.07, 1e-4), {})
    | _compare("cnn", _NIGHT_REGIME | {"task": "cnn"}, _create_baseline(0.1, 1.5e-4), {}),
    "small-night": _compare("cnn", _SMALL_NIGHT | {"task": "cnn"}, _create_baseline(0.1, 4e-5), _STAGGERED)
    | _compare(
        "resnet",
        SHORT_RUN | {"task": "resnet"},
        _create_baseline(0.3, 3e-3) | {"round_count": 150, "local_steps": 40},
        _STAGGERED | _set_rates(0.01, 1e-3),
    ),
    "warm-starts": _compare("mixture", _SHORT_NIGHTS, _create_baseline(0.4, 2e-4), _set_rates(0.07, 2e-4))
    | _compare("cnn", _SHORT_NIGHTS | {"task": "cnn"}, _create_baseline(0.6, 1.5e-4), _set_rates(0.04, 2e-4)),
    "push": apply_scenario(
        LADDERS["pullpush", "skewed", 100][1],
        {"defaults": {}, "no push": {"push": 0}, "no offset": {"pull": 1, "push": 0}, "push 0.3": {"push": 0.3}},
    ),
    "resnet": _compare("SGD", _RESNET, _create_baseline(0.1, 1.5e-2) | {"round_count": 100}, {}),
    "resnet-adamw": _compare(
        "AdamW", _RESNET | {"optimizer": "adamw"}, _create_baseline(0.02, 0.5), _set_rates(0.003, 0.2)
    ),
    "peers": {"baseline": TARGET_BASELINE}
    | {
        f"{method}, {data}, {run['round_count']} x {local_steps}": run
        for (method, data, local_steps), runs in LADDERS.items()
        for run in runs
    },
}
