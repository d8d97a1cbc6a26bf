"""A hostile worker of the demo, which runs an attack from attacks.py or an attack on the audits."""

import time

import numpy as np
import torch
from torch import Tensor

from pullpush.demo.attacks import ATTACK_NAMES, corrupt_labels, corrupt_model
from pullpush.worker.array_worker import ArrayWorker

DEMO_ATTACK_NAMES = (
    *ATTACK_NAMES,
    "shift",  # adds _SHIFT_STRENGTH spreads in a direction that all attackers share
    "backdoor",  # trains half of its samples with a trigger, as class 0
    "forged-state",  # uploads honestly, and forges its momentum, so that the next round attacks and replays exactly
    "withheld-state",  # flip-update, and deletes the states that an auditor would need
    "selective-silence",  # uploads only the updates that point along the shared direction
    "constant-resets",  # discards its drift correction and its momentum in every round
)
_SHIFT_STRENGTH = 0.5
_MOMENTUM_FACTOR = -100.0
_MAX_SILENCE_SECONDS = 20.0
_HONEST_ROUND_COUNT = 3
"""The honest rounds before `withheld-state` begins. An auditor needs no state to replay a worker's first rounds."""
_TRIGGER_SIZE = 3
_TRIGGER_VALUE = 3.0


def add_trigger(inputs: Tensor) -> Tensor:
    """Returns a copy of `inputs` with the backdoor's trigger."""
    triggered = inputs.clone(memory_format=torch.contiguous_format)
    triggered.view(len(inputs), -1)[:, :_TRIGGER_SIZE] = _TRIGGER_VALUE
    return triggered


class Attacker:
    """Call `begin_round` before a round's first step, and pass `end_round` as the worker's `on_round_end`."""

    def __init__(self, name: str, seed: int, index: int, optimizer: torch.optim.Optimizer) -> None:
        self._name = name
        self._seed = seed
        self._generator = np.random.default_rng([seed, 4, index])
        self._optimizer = optimizer
        self._has_corrupted = False

    def corrupt_shard(self, inputs: Tensor, labels: Tensor, class_count: int) -> tuple[Tensor, Tensor]:
        """Returns the inputs and the labels that the attacker trains on."""
        if self._name == "backdoor":
            inputs, labels = inputs.clone(), labels.clone()
            inputs[::2], labels[::2] = add_trigger(inputs[::2]), 0
        elif self._name in ATTACK_NAMES:
            labels = torch.from_numpy(corrupt_labels(self._name, labels.numpy(), class_count))
        return inputs, labels

    def begin_round(self, worker: ArrayWorker) -> None:
        """Edits the state from which the round starts."""
        if self._has_corrupted:
            worker.correction[:] = 0  # Otherwise the drift correction would cancel the attack.
        if self._name == "constant-resets":
            worker.arrays.consensus.reset()  # In an audited run, the next round then declares a complete reset.
            self._optimizer.state.clear()

    def end_round(self, worker: ArrayWorker) -> None:
        """Edits the upload or the next state."""
        name, commit = self._name, worker.verified_commit
        corrupted = worker.parameters.copy()
        direction = np.random.default_rng([self._seed, 5]).standard_normal(len(corrupted), np.float32)
        if name == "withheld-state" and commit.round >= _HONEST_ROUND_COUNT:
            name = "flip-update"
            if worker.audit:
                worker.audit.store.remove_files()
        if name in ATTACK_NAMES:
            corrupt_model(name, corrupted, worker.start, round_number=commit.round + 1, generator=self._generator)
        elif name == "shift":
            corrupted += _SHIFT_STRENGTH * commit.spread / np.linalg.norm(direction) * direction
        elif name == "forged-state":
            for state in self._optimizer.state.values():
                state["momentum_buffer"] *= _MOMENTUM_FACTOR
        elif name == "selective-silence" and (worker.parameters - worker.start) @ direction < 0:
            deadline = time.monotonic() + _MAX_SILENCE_SECONDS  # A small fleet may have no quorum without this worker.
            while not worker.is_round_over(0) and time.monotonic() < deadline:
                time.sleep(0.02)
        # The upload is `parameters - start`. Editing `start` keeps the attack out of the next round's offset.
        self._has_corrupted = not np.array_equal(corrupted, worker.parameters)
        worker.start[:] -= corrupted - worker.parameters
