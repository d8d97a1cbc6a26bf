"""The runs behind docs/accuracy.md. A row holds the fields of Scenario and AlgorithmSettings that it changes."""

_TASKS = "mixture", "long-tail", "cnn"
_SHORT_REGIME = {"round_count": 1500, "local_steps": 100}
_NIGHT_REGIME = {"round_count": 1900}
_SMALL_FLEET = {"worker_count": 64}
_SHORT_RUN = _SMALL_FLEET | {"round_count": 100}
_RESNET = {"task": "resnet-14", "worker_count": 128, "round_count": 200, "local_steps": 30}
_NO_OUTER_STEP = {"outer_rate": 1, "outer_momentum": 0}
_NO_OFFSET = {"pull": 1, "push": 0}

# Pairs of a learning rate and a weight decay, around the best points of the grids in journal/recipe.md
_BASELINE_GRIDS = {
    ("mixture", 16): [(0.1, 1e-4), (0.05, 1e-4)],
    ("mixture", 64): [(0.1, 1e-4), (0.2, 1e-4)],
    ("mixture", 256): [(0.2, 1e-4), (0.1, 2e-4)],
    ("mixture", 1000): [(0.4, 1e-4)],
    ("long-tail", 16): [(0.1, 1e-4), (0.05, 1e-4)],
    ("long-tail", 64): [(0.3, 1e-4), (0.15, 1e-4)],
    ("long-tail", 256): [(0.3, 1e-4), (0.15, 2e-4)],
    ("cnn", 16): [(0.3, 5e-5), (0.1, 1e-4)],
    ("cnn", 64): [(0.6, 5e-5), (0.3, 5e-5)],
    ("cnn", 256): [(0.6, 5e-5), (1.2, 2.5e-5), (0.6, 1e-4), (0.3, 1e-4), (1.2, 5e-5)],
}
_NIGHT_BASELINE_GRIDS = {
    "mixture": [(0.05, 1e-4), (0.1, 2e-4)],
    "long-tail": [(0.07, 1e-4), (0.2, 1e-4)],
    "cnn": [(0.1, 1.5e-4), (0.6, 2e-5), (0.2, 5e-5)],
}


def apply_scenario(scenario: dict, rows: dict[str, dict]) -> dict[str, dict]:
    """Returns `rows`, each with the options of `scenario` that it does not set."""
    return {label: scenario | row for label, row in rows.items()}


def _compare(scenario: dict, grid: list[tuple[float, float]], rows: dict[str, dict]) -> dict[str, dict]:
    """Returns a baseline for each point of `grid`, and then `rows`, which must have as many steps."""
    baselines = {
        f"baseline {rate}, {decay}": {"is_baseline": True, "learning_rate": rate, "weight_decay": decay}
        for rate, decay in grid
    }
    return apply_scenario(scenario, baselines | rows)


def _compare_fleet(task: str, worker_count: int, rows: dict[str, dict]) -> dict[str, dict]:
    """Adds the short regime to `rows`."""
    scenario = {"task": task} if worker_count == 256 else {"task": task, "worker_count": worker_count}
    return _compare(scenario, _BASELINE_GRIDS[task, worker_count], {"1,500 x 100": _SHORT_REGIME} | rows)


_HEADLINE_ROWS = {"300 x 500": {}, "1,500 x 100, no pull-push": _SHORT_REGIME | _NO_OFFSET}
_INGREDIENT_ROWS = apply_scenario(
    _SHORT_REGIME,
    {
        "no drift correction": {"drift_gain": 0},
        "no step damping": {"step_damping": 0},
        "no outer step": _NO_OUTER_STEP,
        "no adjusted loss": {"adjustment_strength": 0},
        "plain local SGD": _NO_OUTER_STEP | _NO_OFFSET | {"rule": "mean", "drift_gain": 0, "adjustment_strength": 0},
    },
)
_CONVERGED = {"pretraining_steps": 40_000}
_WARM_START_BASELINE = {"is_baseline": True, "learning_rate": 0.6, "weight_decay": 5e-5}

SUITES = {
    "custom": {"pullpush": {}},
    **{task: _compare_fleet(task, 256, _HEADLINE_ROWS) for task in _TASKS},
    **{
        f"{task}-night": _compare({"task": task} | _NIGHT_REGIME, grid, {"1,900 x 500": {}})
        for task, grid in _NIGHT_BASELINE_GRIDS.items()
    },
    **{f"{task}-16": _compare_fleet(task, 16, {}) for task in _TASKS},
    **{f"{task}-64": _compare_fleet(task, 64, _INGREDIENT_ROWS) for task in _TASKS},
    "mixture-1000": _compare_fleet("mixture", 1000, {}),
    "resnet": _compare(_RESNET, [(0.2, 1e-3), (0.5, 3e-4)], {"200 x 30": {}}),
    "100-rounds": _compare(_SHORT_RUN, [(0.2, 1e-4)], {"100 x 500": {}}),
    "adamw": _compare(
        _SHORT_RUN | {"optimizer": "adamw"},
        [(0.01, 0.03)],
        {
            "100 x 500": {"learning_rate": 0.006, "weight_decay": 0.01},
            "own second moments": {"learning_rate": 0.003, "weight_decay": 0.02, "second_moment": "element"},
        },
    ),
    "warm-start": apply_scenario(
        {"task": "cnn", "pretraining_steps": 5000} | _SHORT_REGIME,
        {
            "baseline": _WARM_START_BASELINE,
            "baseline, converged": _WARM_START_BASELINE | _CONVERGED,
            "rate 0.002": {"learning_rate": 0.002},
            "rate 0.002, converged": {"learning_rate": 0.002} | _CONVERGED,
            "rate 0.01": {},
            "rate 0.01, converged": _CONVERGED,
            "rate 0.002, 1,900 x 500": {"learning_rate": 0.002, "local_steps": 500} | _NIGHT_REGIME,
            "rate 0.01, 1,900 x 500": {"local_steps": 500} | _NIGHT_REGIME,
        },
    ),
}
