"""The runs behind docs/accuracy.md. A row holds the fields of Scenario and AlgorithmSettings that it changes."""


def _create_baseline(learning_rate: float, weight_decay: float) -> dict:
    return {"is_baseline": True, "learning_rate": learning_rate, "weight_decay": weight_decay}


def _compare(label: str, scenario: dict, baseline: dict, local: dict | None = None) -> dict[str, dict]:
    return {f"{label}, baseline": scenario | baseline, f"{label}, pullpush": scenario | (local or {})}


def _compare_regimes(scenario: dict, baseline: dict) -> dict[str, dict]:
    """Both regimes have the same number of steps, so one baseline serves them."""
    return apply_scenario(scenario, {"baseline": baseline, "1,500 x 100": _SHORT_REGIME, "300 x 500": {}})


def _compare_preconditioned(task: str, baseline: dict, learning_rate: float) -> dict[str, dict]:
    scenario = {"task": task, "round_count": 771, "local_steps": 50}
    return _compare(task, scenario, baseline, _INPUT_SHAPE | {"learning_rate": learning_rate})


def apply_scenario(scenario: dict, rows: dict[str, dict]) -> dict[str, dict]:
    """Returns `rows`, each with the options of `scenario` that it does not set."""
    return {label: scenario | row for label, row in rows.items()}


# The best points of the grids in journal/recipe.md
_MLP_BASELINE = _create_baseline(0.2, 1e-4)
_CNN_BASELINE = _create_baseline(0.6, 5e-5)
_SMALL_BASELINE = _create_baseline(0.1, 1e-4)
SMALL_FLEET = {"worker_count": 64}
SHORT_RUN = SMALL_FLEET | {"round_count": 100}
_SHORT_REGIME = {"round_count": 1500, "local_steps": 100}
_RESNET = {"task": "resnet", "round_count": 200, "local_steps": 20}
_INPUT_SHAPE = {"has_input_shape": True}
_NIGHT_REGIME = {"round_count": 1900}
_NO_OUTER_STEP = {"outer_rate": 1, "outer_momentum": 0}
_NO_OFFSET = {"pull": 1, "push": 0}
# Few workers, short periods and IID shards: the setting for which pull-push was proposed.
_IID = {"worker_count": 8, "site_count": 1, "concentration": 1000, "local_steps": 16, "round_count": 3000}
_ONLY_PULL_PUSH = _NO_OUTER_STEP | {"drift_gain": 0, "learning_rate": 0.1}
_BASELINE_GRIDS = {
    "mixture": (
        (0.2, 1e-4),
        (0.4, 1e-4),
        (0.2, 5e-5),
        (0.1, 2e-4),
        (0.05, 2e-4),
        (0.2, 2e-4),
        (0.1, 3e-4),
        (0.05, 4e-4),
    ),
    "long-tail": ((0.3, 1e-4), (0.6, 5e-5), (0.15, 1e-4), (0.15, 2e-4), (0.08, 2e-4), (0.15, 3e-4)),
    "cnn": ((0.6, 5e-5), (0.6, 1.5e-4), (0.2, 1.5e-4), (0.2, 5e-4)),
}

SUITES = {
    "custom": {"pullpush": {}},
    "mixture": _compare_regimes({}, _MLP_BASELINE),
    "long-tail": _compare_regimes({"task": "long-tail"}, _create_baseline(0.3, 1e-4)),
    "cnn": _compare_regimes({"task": "cnn"}, _CNN_BASELINE),
    # The sizes and rates of journal/resnet-task.md
    "resnet": _compare("SGD", _RESNET, _create_baseline(0.1, 1.5e-2) | {"round_count": 100}, _INPUT_SHAPE)
    | _compare(
        "AdamW",
        _RESNET | {"optimizer": "adamw"},
        _create_baseline(0.02, 0.5),
        _INPUT_SHAPE | {"learning_rate": 0.003, "weight_decay": 0.2},
    ),
    "preconditioner": _compare_preconditioned("mixture", _create_baseline(0.4, 1e-4), learning_rate=0.05)
    | _compare_preconditioned("long-tail", _create_baseline(0.3, 3e-4), learning_rate=0.05)
    | _compare_preconditioned("cnn", _CNN_BASELINE, learning_rate=0.04),
    "night": _compare("mixture", _NIGHT_REGIME, _create_baseline(0.05, 1e-4))
    | _compare("long-tail", _NIGHT_REGIME | {"task": "long-tail"}, _create_baseline(0.07, 1e-4))
    | _compare("cnn", _NIGHT_REGIME | {"task": "cnn"}, _create_baseline(0.1, 1.5e-4)),
    "baseline-grid": {
        f"{task}, {rate}, {decay}": {"task": task} | _create_baseline(rate, decay)
        for task, grid in _BASELINE_GRIDS.items()
        for rate, decay in grid
    },
    "ingredients": {"baseline": SMALL_FLEET | _SMALL_BASELINE}
    | apply_scenario(
        SMALL_FLEET | _SHORT_REGIME,
        {
            "defaults": {},
            "no pull-push": _NO_OFFSET,
            "push 0.3": {"push": 0.3},
            "no drift correction": {"drift_gain": 0},
            "no outer step": _NO_OUTER_STEP,
            "no adjusted loss": {"adjustment_strength": 0},
            "plain local SGD": _NO_OUTER_STEP
            | _NO_OFFSET
            | {"rule": "mean", "drift_gain": 0, "adjustment_strength": 0},
            "4-bit download": {"download_bits": 4},
            "float32": {"upload_bits": 32, "download_bits": 32},
            "Dirichlet 1.0": {"concentration": 1.0},
        },
    ),
    "short": _compare("100 rounds", SHORT_RUN, _MLP_BASELINE)
    | _compare("30 rounds", SMALL_FLEET | {"round_count": 30}, _MLP_BASELINE),
    "16-workers": _compare_regimes({"worker_count": 16}, _SMALL_BASELINE),
    "1000-workers": _compare_regimes({"worker_count": 1000}, _create_baseline(0.4, 1e-4)),
    "adamw": _compare(
        "AdamW",
        SHORT_RUN | {"optimizer": "adamw"},
        _create_baseline(0.01, 0.03),
        {"learning_rate": 0.006, "weight_decay": 0.01},
    )
    | {
        "AdamW, own second moments": SHORT_RUN
        | {"optimizer": "adamw", "learning_rate": 0.003, "weight_decay": 0.02, "second_moment": "element"}
    },
    "fashion": _compare("Fashion-MNIST", SHORT_RUN | {"task": "fashion-mnist"}, _create_baseline(0.1, 2e-3)),
    "push-iid": apply_scenario(
        _IID | {"has_stragglers": False},
        {
            "baseline": _create_baseline(0.1, 1e-4),
            "defaults": {},
            "averaging": _ONLY_PULL_PUSH | _NO_OFFSET,
            "pull 0.1, push 0": _ONLY_PULL_PUSH | {"pull": 0.1, "push": 0},
            "pull 0.1, push 0.1": _ONLY_PULL_PUSH | {"pull": 0.1, "push": 0.1},
            "pull 0.1, push 0.3": _ONLY_PULL_PUSH | {"pull": 0.1, "push": 0.3},
        },
    ),
}
