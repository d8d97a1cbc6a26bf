"""The center of each search's best runs on seed 0, and the lengths to simulate. See journal/peer-benchmarks.md."""

_SEARCHED_NAMES = ("learning_rate", "weight_decay", "outer_rate", "outer_momentum", "adjustment_strength")
_MLP_FACTORS = (0.4, 0.67, 1.13, 1.9)
_CNN_FACTORS = (0.75, 2, 5.5)
_LONG_ROUND_FACTORS = (0.9, 1.8, 3.6)


def _create_row(local_steps, round_count, values, length_factors=_MLP_FACTORS, long_factors=()):
    """`values` are those of _SEARCHED_NAMES that the method does not fix, as tuned at `round_count`."""
    round_counts = [round(factor * round_count) for factor in length_factors]
    size = {"local_steps": local_steps, "round_count": round_count, "round_counts": round_counts}
    return size | {"long_factors": long_factors} | dict(zip(_SEARCHED_NAMES, values, strict=False))


TUNED_SETTINGS = {
    ("diloco", "mixture"): [
        _create_row(50, 536, (0.098, 1.2e-4, 1.55, 0.9568, 0.4), _MLP_FACTORS[:3], (2, 4)),
        _create_row(25, 698, (0.13, 1.05e-4, 1.9, 0.9621, 0.31), _MLP_FACTORS[:3], (2,)),
        _create_row(100, 366, (0.074, 1.55e-4, 1.5, 0.9477, 0.55)),
        _create_row(250, 188, (0.066, 1.9e-4, 1.45, 0.9271, 0.45), _LONG_ROUND_FACTORS),
    ],
    ("diloco", "long-tail"): [
        _create_row(50, 536, (0.052, 1.35e-4, 1.42, 0.955, 0.66), _MLP_FACTORS[:3], (2, 4)),
        _create_row(25, 698, (0.057, 1.65e-4, 1.52, 0.9621, 0.57), _MLP_FACTORS[:3], (2,)),
        _create_row(100, 366, (0.063, 1.1e-4, 1.3, 0.9477, 0.55)),
        _create_row(250, 188, (0.055, 1.3e-4, 1.25, 0.92, 0.6), _LONG_ROUND_FACTORS),
    ],
    ("diloco", "cnn"): [
        _create_row(50, 1429, (0.034, 1.3e-5, 1.55, 0.971, 0.9), (0.28, 0.75, 2.06)),
    ],
    ("pullpush", "mixture"): [
        _create_row(50, 536, (0.053, 1.7e-4)),
        _create_row(25, 698, (0.056, 1.75e-4)),
        _create_row(100, 366, (0.046, 1.8e-4)),
        _create_row(250, 188, (0.024, 1.8e-4), _MLP_FACTORS[1:]),
    ],
    ("pullpush", "long-tail"): [
        _create_row(50, 536, (0.061, 1.9e-4)),
        _create_row(25, 698, (0.061, 3.3e-4)),
        _create_row(100, 366, (0.058, 1.8e-4)),
        _create_row(250, 188, (0.052, 1.9e-4), _MLP_FACTORS[1:]),
    ],
    ("pullpush", "cnn"): [
        _create_row(50, 536, (0.046, 1.9e-4), _CNN_FACTORS),
        _create_row(100, 366, (0.041, 1.9e-4), _CNN_FACTORS),
    ],
}
"""By method and task. The first row is also run under attack."""

_ATTACKED_SIZES = {"round_counts": [250, 600, 1500], "long_factors": ()}
ATTACKS = {
    "sign-flip": _ATTACKED_SIZES | {"attack": "sign-flip"},
    "flip-update 1.5": _ATTACKED_SIZES | {"attack": "flip-update", "strength": 1.5},
}
