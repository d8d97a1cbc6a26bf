"""The runs behind docs/robustness.md and journal/audit-*.md.

A row holds fields of Scenario, AttackOptions, Strategy, AuditOptions, AuditPolicy and AlgorithmSettings.
"""

from benchmarks.battery import SCENARIOS
from benchmarks.colluding_attacks import SHIFT_ATTACKS
from pullpush.demo.attacks import ATTACK_NAMES


def _create_scenario(task: str, worker_count: int, round_count: int, **options) -> dict:
    return {"task": task, "worker_count": worker_count, "round_count": round_count, "local_steps": 100} | options


def _create_attack(name: str, strength: float | None = None, **options) -> dict:
    return {"attack": name} | ({"strength": strength} if strength else {}) | options


_ATTACKS = {
    "split shift": _create_attack("scaled-split-shift", 0.12),
    "dead units": _create_attack("dead-units", 0.1, imitation=0.5),
    "flipped update": _create_attack("flip-update", 1.5),
    "flipped labels": _create_attack("label-flip"),
    "backdoor": _create_attack("backdoor"),
    "independent shifts": _create_attack("shift", 0.7, is_independent=True),
    "withheld state": _create_attack("shift", 0.7, is_independent=True, withholds_state=True),
    "shifts after a reset": _create_attack("shift", 0.7, is_independent=True, reset_lead=8),
    "one strike": _create_attack("strike", duration=1),
    "strikes hidden by resets": _create_attack("strike", period=28, resets_afterwards=True),
    "under the allowance": _create_attack("under-allowance", 1.9, is_independent=True, withholds_state=True),
    "backdoor under the allowance": _create_attack("under-allowance", 1.9, direction="backdoor"),
    "backdoor under suspicion": _create_attack("under-allowance", 1.25, direction="backdoor"),
    "backdoor with withheld states": _create_attack(
        "under-allowance", 1.25, direction="backdoor", withholds_state=True
    ),
    "backdoor, four at a time": _create_attack("under-allowance", 1.9, direction="backdoor", max_active_count=4),
    "backdoor strikes": _create_attack("strike", direction="backdoor", period=5),
    "one at a time": _create_attack("under-allowance", 1.25, max_active_count=1, withholds_state=True),
    "forged correction": _create_attack("forged-correction", 1.0, period=10),
    "forged momentum": _create_attack("forged-momentum", period=5),
    "latent forged moments": _create_attack("forged-momentum", period=5, latency=2),
    "two latent strikes": _create_attack("forged-momentum", period=5, latency=2, strike_count=2),
    "ascent": _create_attack("halved-shift", 1.0, direction="ascent"),
    "repeated alerts": _create_attack("scaled-update", 3.0, withholds_state=True, forged_correction_count=1, stagger=5),
    "silent oscillation": _create_attack(
        "alternating-strike", direction="ascent", ignores_requests=True, state_timeout=30.0
    ),
    "correction injection": _create_attack("correction-injection", 20.0, period=20),
    "false rates": _create_attack("false-rates", 10.0, period=20),
    "absent": _create_attack("absent"),
    "selective silence": _create_attack("selective-silence"),
    "silence under the limit": _create_attack("selective-silence", 0.27),
    "selective steps": _create_attack("selective-steps"),
    "minimum steps": _create_attack("minimum-steps"),
    "constant resets": _create_attack("resets"),
    "resets under the limit": _create_attack("resets", period=28),
}
_PRECONDITIONER_ATTACKS = {
    "dropped preconditioner": _create_attack("forged-preconditioner", 1.0, period=16, strike_count=16),
    "blocking preconditioner": _create_attack("forged-preconditioner", period=16, strike_count=16),
}
_NO_SPARES = {"spare_fraction": 0.0}


def _list_attacks(scenario: dict, progress: float, names=tuple(_ATTACKS), note: str = "", **options) -> dict[str, dict]:
    """Attackers hold the largest shards of `long-tail`. Otherwise they are in site 0, which has the fewest auditors."""
    options |= {"has_largest_shards": True} if scenario["task"] == "long-tail" else {}
    options |= {"start_progress": progress} if progress else {}
    suffix = (f", from {progress:.0%}" if progress else "") + (f", {note}" if note else "")
    return {name + suffix: scenario | (_ATTACKS | _PRECONDITIONER_ATTACKS)[name] | options for name in names}


def _list_full_size_rows(task: str) -> dict[str, dict]:
    scenario = _create_scenario(task, 256, 1500)
    names, backdoor = ("split shift", "absent"), ["backdoor with withheld states"]
    return (
        {"no attack": scenario}
        | _list_attacks(scenario, 0.0, ("split shift", "one at a time"))
        | _list_attacks(scenario, 0.0, names, "no spares", **_NO_SPARES)
        | _list_attacks(scenario, 0.7)
        | _list_attacks(scenario, 0.7, ("withheld state", "absent"), "no spares", **_NO_SPARES)
        | _list_attacks(scenario, 0.9)
        | _list_attacks(scenario, 0.9, ("withheld state", "absent"), "no spares", **_NO_SPARES)
        | _list_attacks(scenario, 0.9, ["backdoor under the allowance"], "in all sites", is_spread_out=True)
        | _list_attacks(scenario, 0.9, backdoor, "auditors read all sites", are_auditors_per_site=False)
        | _list_attacks(scenario, 0.9, backdoor, "a spare at once", replaces_at_first_missing_state=True)
    )


def _list_reported_rows(scenario: dict) -> dict[str, dict]:
    """The rows of docs/robustness.md: the README's loop, and the attacks that did the most harm in the other suites."""
    scenario = scenario | {"has_input_shape": True}
    backdoor = ["backdoor with withheld states"]
    names = ["two latent strikes", "withheld state", "dropped preconditioner", "ascent", *backdoor]
    all_sites = {"note": "auditors read all sites", "are_auditors_per_site": False}
    return (
        {"no attack": scenario}
        | _list_attacks(scenario, 0.9, names)
        | _list_attacks(scenario, 0.9, ["withheld state"], "no spares", **_NO_SPARES)
        | _list_attacks(scenario, 0.9, backdoor, "attackers in all sites", is_spread_out=True)
        | _list_attacks(scenario, 0.9, names, **all_sites)
        | _list_attacks(scenario, 0.95, backdoor, **all_sites)
        | _list_attacks(scenario, 0.98, backdoor, **all_sites)
        | _list_attacks(scenario, 0.9, backdoor, "both in all sites", is_spread_out=True, are_auditors_per_site=False)
        | _list_attacks(scenario, 0.0, ["split shift"], "no auditors", rule="spectral")
    )


def _list_ablations() -> dict[str, dict]:
    """Each item of the policy is switched off alone, under an attack that it is meant to answer."""
    rows = {"no attack": _SMALL_FLEET}
    for name, changes in _ABLATIONS.items():
        rows |= _list_attacks(_SMALL_FLEET, 0.7, [name])
        for note, options in changes.items():
            rows |= _list_attacks(_SMALL_FLEET, 0.7, [name], note, **options)
    tensor_attack = SCENARIOS["wide-mlp"] | _create_attack("shrink-first-layer", 2.0)
    return (
        rows
        | {"shrinking layer": tensor_attack}
        | {"shrinking layer, no tensor filter": tensor_attack | {"filters_tensors": False}}
        | {"classes of 4 workers": _MINORITY}
        | {"classes of 4 workers, no exemption": _MINORITY | {"tensor_exemption_round_count": 0}}
    )


def _list_catalog() -> dict[str, dict]:
    """The attacks of the default rule's suites that _ATTACKS lacks."""
    scenario = _create_scenario("mixture", 64, 100)
    strengths = dict.fromkeys((*ATTACK_NAMES, "min-max", "mimic", "relabel", "oscillate"))
    strengths |= dict.fromkeys((*SHIFT_ATTACKS, "steady-shift", "weight-modulation", "split-shift"), 0.3)
    # Every active round counts as forged, so an attack with honest rounds must state them through its options.
    del strengths["on-off"]
    rows = {name: scenario | _create_attack(name, strength) for name, strength in strengths.items()}
    return rows | {
        "on-off": scenario | _create_attack("flip-update", period=2),
        "last-round": scenario | _create_attack("last-round", 1.3, start_progress=0.99),
    }


_SMALL_FLEET = _create_scenario("long-tail", 64, 200)
_TINY_FLEET = _create_scenario("long-tail", 20, 100)
_LONG_RUN = _TINY_FLEET | {"round_count": 1500}
_NIGHT = _create_scenario("mixture", 40, 1900, local_steps=500)
_PRECONDITIONED = _SMALL_FLEET | {"has_input_shape": True}
_MINORITY = _create_scenario("mixture", 64, 200, exclusive_holder_count=4)
_WARM_START = _MINORITY | {"round_count": 30, "local_steps": 500, "learning_rate": 0.01, "is_warm_start": True}
_NO_PREVIOUS_ROUND = {"replays_previous_round": False}
_NO_CORRECTION_CHECK = {"correction_tolerance": 1e9}
_ABLATIONS = {
    "one strike": {"no hold": {"hold_score": 1e9}},
    "backdoor under the allowance": {
        "no recovery": {"recovery_decay": 1.0},
        "velocity kept": {"clears_velocity": False},
        "no quarantine": {"quarantines_similar_workers": False},
        "no resemblance": {"suspect_resemblance": 1e9},
        "no alert": {"alert_round_count": 0},
        "random picks only": {"suspect_share": 0.0, "alert_suspect_share": 0.0},
        "twice the auditors": {"auditor_fraction": 0.08},
    },
    "withheld state": {
        "no recovery": {"recovery_decay": 1.0},
        "no hold": {"hold_score": 1e9},
        "picks ignore shard sizes": {"size_share": 0.0},
    },
    "shifts after a reset": {"resets are trusted": {"distrusts_resets": False}},
    "forged correction": {
        "no check": _NO_CORRECTION_CHECK,
        "no previous round": _NO_PREVIOUS_ROUND,
        "neither": _NO_CORRECTION_CHECK | _NO_PREVIOUS_ROUND,
    },
    "two latent strikes": {
        "picks ignore scores": {"max_pick_factor": 1.0},
        "no reset": {"min_explained_fraction": 0.0},
    },
    "backdoor with withheld states": {"a spare at once": {"replaces_at_first_missing_state": True}},
    "forged momentum": {"no previous round": _NO_PREVIOUS_ROUND},
    "correction injection": {"ranked after the clip": {"ranks_unclipped": False}},
    "constant resets": {"no spares": _NO_SPARES, "no spares, full weight": _NO_SPARES | {"max_reset_rate": 1.0}},
    "selective silence": {"no spares": _NO_SPARES},
    "absent": {"no spares": _NO_SPARES},
}
_LARGE_FLEET = _create_scenario("long-tail", 1000, 150)
_DOMINANT_ATTACKS = ("absent", "flipped update", "flipped labels")

SUITES = {
    "custom": {"custom": {}},
    **{task: _list_full_size_rows(task) for task in ("mixture", "long-tail", "cnn")},
    "reported-mixture": _list_reported_rows(_create_scenario("mixture", 256, 1500)),
    "reported-long-tail": _list_reported_rows(_create_scenario("long-tail", 256, 1500)),
    "reported-cnn": _list_reported_rows(_create_scenario("cnn", 256, 1500, learning_rate=0.03, weight_decay=1e-4)),
    "reported-night": _list_reported_rows(_create_scenario("mixture", 256, 1900, local_steps=500)),
    "20-workers": {"no attack": _TINY_FLEET} | _list_attacks(_TINY_FLEET, 0.7),
    "20-workers-long": {"no attack": _LONG_RUN} | _list_attacks(_LONG_RUN, 0.7) | _list_attacks(_LONG_RUN, 0.9),
    "night": {"no attack": _NIGHT} | _list_attacks(_NIGHT, 0.9),
    "64-workers": {"no attack": _SMALL_FLEET}
    | _list_attacks(_SMALL_FLEET, 0.0, ("split shift", "dead units", "flipped update", "flipped labels"))
    | _list_attacks(_SMALL_FLEET, 0.7),
    "1000-workers": {"no attack": _LARGE_FLEET} | _list_attacks(_LARGE_FLEET, 0.7),
    "preconditioned": {"no attack": _PRECONDITIONED}
    | _list_attacks(_PRECONDITIONED, 0.7, (*_ATTACKS, *_PRECONDITIONER_ATTACKS)),
    "catalog": _list_catalog(),
    "honest": {
        "classes of 4 workers": _MINORITY,
        "classes of 4 workers, default rule": _MINORITY | {"rule": "spectral"},
        "classes of 4 of 256 workers": _MINORITY | {"worker_count": 256},
        "warm start": _WARM_START,
        "warm start, no hold": _WARM_START | {"hold_score": 1e9},
        "warm start, default rule": _WARM_START | {"rule": "spectral"},
        "a crash per worker in 100 rounds": _SMALL_FLEET | {"crash_probability": 0.01},
        "no auditors from 30% to 60%": _SMALL_FLEET | {"outage_range": [0.3, 0.6]},
    },
    "ablations": _list_ablations(),
    # On seeds 3 and 9, one shard has a third of the data or more.
    "dominant": {"no attack": _TINY_FLEET}
    | _list_attacks(_TINY_FLEET, 0.3, _DOMINANT_ATTACKS)
    | {"no attack, 1,500 rounds": _LONG_RUN}
    | _list_attacks(_LONG_RUN, 0.7, _DOMINANT_ATTACKS)
    | _list_attacks(_LONG_RUN, 0.9, _DOMINANT_ATTACKS)
    | _list_attacks(_TINY_FLEET, 0.3, ["flipped update"], "not always audited", always_audited_weight=1.0)
    | _list_attacks(_TINY_FLEET, 0.3, ["flipped update"], "no recovery", recovery_decay=1.0)
    | _list_attacks(_TINY_FLEET, 0.3, ["flipped update"], "a running spare", spare_delay=1)
    | _list_attacks(_TINY_FLEET, 0.3, ["flipped update"], "default rule", rule="spectral"),
}
