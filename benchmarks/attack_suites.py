"""The catalog of attacks, and the runs on other fleets than battery.py's.

A row holds fields of Scenario, AttackOptions and AlgorithmSettings.
"""

from benchmarks.simulation.suites import apply_scenario
from benchmarks.sweep import Rows


def create_row(name: str, strength: float | None = None, note: str = "", **options: object) -> Rows:
    """Returns one attack's options under its label."""
    label = name + ("" if strength is None else f" {strength}") + (f", {note}" if note else "")
    return {label: {"attack": name, **({} if strength is None else {"strength": strength}), **options}}


def merge_rows(*rows: Rows) -> Rows:
    """Returns the rows of all arguments."""
    return {label: options for row in rows for label, options in row.items()}


COST = {"no attack": {}, "no attack, rule mean": {"rule": "mean"}}
SHORT_REGIME = {"round_count": 1500, "local_steps": 100}
_FIXED_ATTACKS = (
    *("absent", "sign-flip", "scale", "scale-update", "on-off"),
    *("label-flip", "relabel", "backdoor", "min-max", "mimic"),
)
_STRENGTHS = {
    "shrink": 0.1,
    "noise": 5.0,
    "ipm": 0.5,
    "alie": 0.1,
    "shift-shrink": 0.06,
    "shift-prune": 0.12,
    "shift-small-tensor": 0.1,
    "shift-evasive": 0.1,
    "shift-canceling": 0.3,
    "weight-modulation": 0.7,
}
CATALOG = merge_rows(
    *map(create_row, _FIXED_ATTACKS),
    *(create_row(name, strength) for name, strength in _STRENGTHS.items()),
    create_row("flip-update", 1.0, "no drift correction", is_uncorrected=True),
    create_row("ipm", 0.3, "claims 0 steps", claimed_step_fraction=0),
    create_row("shift-constant", 0.06, "added to own update", is_camouflaged=True),
    create_row("shift-constant", 0.2, "from 60% of the run", start_progress=0.6),
    create_row("shift-constant", 0.16, "on and off", switch_round_count=10),
)
_SHIFTS = merge_rows(
    create_row("steady-shift", 0.5, "imitating, whitened", imitation=0.4, is_whitened=True),
    create_row("split-shift", 0.14, "whitened", is_whitened=True),
)

SUITES = {
    "custom": {"custom": {}},
    "catalog": apply_scenario(SHORT_REGIME, CATALOG),
    "smallest-quorum": apply_scenario(SHORT_REGIME | {"sealed_fraction": 0.56}, _SHIFTS),
    "spread-out": apply_scenario(SHORT_REGIME | {"is_spread_out": True}, _SHIFTS),
    **{
        f"{count}-workers": apply_scenario(SHORT_REGIME | {"worker_count": count}, COST | _SHIFTS)
        for count in (16, 64, 1000)
    },
}
