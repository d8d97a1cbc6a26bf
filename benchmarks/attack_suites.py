"""The runs behind docs/robustness.md. A row holds fields of Scenario, AttackOptions and AlgorithmSettings.

Fixed strengths are the most harmful ones found on seed 0; journal/filter.md has the search.
"""


def _vary(scenario: dict, rows: dict[str, dict]) -> dict[str, dict]:
    return {label: scenario | row for label, row in rows.items()}


def _attack(name: str, strength: float | None = None, **options: object) -> dict:
    return {"attack": name, **({} if strength is None else {"strength": strength}), **options}


_NO_ATTACK = {"no attack": {}}
_COST = _NO_ATTACK | {"no attack, rule mean": {"rule": "mean"}}
_SMALL = {"worker_count": 64}
_SHORT = _SMALL | {"round_count": 100}
_LONG_TAIL = {"task": "long-tail"}

SUITES = {
    "custom": {"custom": {}},
    "headline": _NO_ATTACK
    | {"shift-constant 0.07": _attack("shift-constant", 0.07), "shift-evasive 0.085": _attack("shift-evasive", 0.085)},
    "headline-cost": _COST,
    "1000-workers": _vary(
        {"worker_count": 1000, "round_count": 20}, _COST | {"shift-constant 0.08": _attack("shift-constant", 0.08)}
    ),
    "64-workers": _vary(
        _SMALL,
        _COST
        | {
            "shift-constant 0.08": _attack("shift-constant", 0.08),
            "shift-evasive 0.1": _attack("shift-evasive", 0.1),
            "shift-constant 0.08, spread out": _attack("shift-constant", 0.08, is_spread_out=True),
            "shift-constant 0.05, smallest quorum": _attack("shift-constant", 0.05, sealed_fraction=0.56),
        },
    ),
    "16-workers": _vary({"worker_count": 16}, _COST | {"shift-constant 0.13": _attack("shift-constant", 0.13)}),
    "long-tail": _vary(_LONG_TAIL | _SMALL, _COST),
    "largest-shards": _vary(
        _LONG_TAIL | _SHORT,
        _COST
        | {
            "absent": _attack("absent", has_largest_shards=True),
            "ipm 0.5": _attack("ipm", 0.5, has_largest_shards=True),
        },
    ),
    "long-tail-16-workers": _vary(_LONG_TAIL | {"worker_count": 16}, _COST),
    "catalog": _vary(
        _SHORT,
        _NO_ATTACK
        | {name: _attack(name) for name in ("absent", "sign-flip", "scale", "flip-update", "scale-update", "noise")}
        | {
            name: _attack(name)
            for name in ("shrink", "on-off", "label-flip", "relabel", "backdoor", "min-max", "mimic")
        }
        | {f"{name}, searched": _attack(name) for name in ("alie", "shift-shrink", "shift-prune", "shift-small-tensor")}
        | {
            "ipm, searched": _attack("ipm", search_fraction=1),
            "ipm 0.3, claims 0 steps": _attack("ipm", 0.3, claimed_step_fraction=0),
            "shift-constant, searched": _attack("shift-constant"),
            "shift-constant, searched, from 60%": _attack("shift-constant", start_progress=0.6),
            "shift-constant 0.16, on and off": _attack("shift-constant", 0.16, switch_round_count=10),
            "shift-canceling 0.3": _attack("shift-canceling", 0.3),
        },
    ),
    "cnn": _vary(
        _SHORT | {"task": "cnn"},
        _COST
        | {"buffers": _attack("buffers")}
        | {f"{name}, searched": _attack(name) for name in ("shift-constant", "shift-small-tensor")},
    ),
}
