"""The runs behind docs/accuracy.md. A row holds the fields of Scenario and AlgorithmSettings that it changes."""


def _create_baseline(learning_rate: float, weight_decay: float) -> dict:
    return {"is_baseline": True, "learning_rate": learning_rate, "weight_decay": weight_decay}


def _compare(label: str, scenario: dict, baseline: dict, local: dict | None = None) -> dict[str, dict]:
    return {f"{label}, baseline": scenario | baseline, f"{label}, pullpush": scenario | (local or {})}


def _vary(scenario: dict, rows: dict[str, dict]) -> dict[str, dict]:
    return {label: scenario | row for label, row in rows.items()}


# The best points of the grids in journal/recipe.md
_MLP_BASELINE = _create_baseline(0.2, 1e-4)
_CNN_BASELINE = _create_baseline(0.6, 5e-5)
_SMALL = {"worker_count": 64}
_PLAIN = {"rule": "mean", "outer_rate": 1, "outer_momentum": 0, "drift_gain": 0, "pull": 1, "push": 0}
_IID = {"worker_count": 8, "site_count": 1, "concentration": 1000, "local_steps": 16, "round_count": 4000}

SUITES = {
    "custom": {"pullpush": {}},
    "mixture": _compare("mixture", {}, _MLP_BASELINE),
    "long-tail": _compare("long-tail", {"task": "long-tail"}, _create_baseline(0.3, 1e-4)),
    "cnn": _compare("cnn", {"task": "cnn"}, _CNN_BASELINE),
}
