"""Attackers that start late or evade the audits, as real worker processes of `pullpush demo`.

This module stands in for both `pullpush.cli` and `pullpush.demo.fleet`. `benchmarks.real_attacks` starts it, with an
attack such as `backdoor+cautious+silent@40` in ATTACK_VARIABLE: one of the demo's or `forged-offsets`, any MODIFIERS,
and the first round.

The demo's workers share few cores, so its auditors would replay ten times as many rounds as a fleet's. Here each
replayed round lasts as long as a round of the run.
"""

import asyncio
import os
import runpy
import sys
import time
from pathlib import Path
from typing import NamedTuple
from unittest import mock

import numpy as np

from pullpush.algorithm.batch_norm.offsets import Offsets
from pullpush.auditor import replay_process
from pullpush.auditor.replay_process import ReplayProcess
from pullpush.demo import run, training
from pullpush.demo.attacker import Attacker
from pullpush.launcher.processes import ManagedProcess
from pullpush.worker.audit import state_sender
from pullpush.worker.torch.instances import find_instances

ATTACK_VARIABLE = "EVASIVE_ATTACK"
MODIFIERS = {
    "intermittent": "attacks in one round of five",
    "cautious": "attacks only while the leader neither pins nor requests any of its states",
    "silent": "never answers a request for the state of a round in which it attacked, or of the round before",
}
FORGED_OFFSETS = "forged-offsets"
"""Forges BatchNorm's anchors once. They never decay, so every later round is distorted and replays exactly."""
_FORGED_ANCHOR_SIZE = 10.0


class AttackSpec(NamedTuple):
    name: str
    modifiers: set[str]
    first_round: int


def parse_attack(text: str) -> AttackSpec:
    description, _, first_round = text.partition("@")
    name, *modifiers = description.split("+")
    if unknown := set(modifiers) - MODIFIERS.keys():
        raise ValueError(f"unknown modifier {min(unknown)!r}; expected one of: {', '.join(MODIFIERS)}")
    return AttackSpec(name, set(modifiers), int(first_round or 1))


class EvasiveAttacker(Attacker):
    """Runs the demo's attacker in the rounds that its `AttackSpec` selects, and is honest in the others."""

    def __init__(self, attack, seed, index, optimizer):
        self._spec = parse_attack(attack)
        super().__init__(self._spec.name, seed, index, optimizer)
        self._is_active = False
        self._attacked_rounds = set()
        if "silent" in self._spec.modifiers:
            send_state = state_sender._send_state

            async def send_honest_state(connection, store, request):
                if self._attacked_rounds.isdisjoint((request.round, request.round + 1)):
                    await send_state(connection, store, request)

            state_sender._send_state = send_honest_state

    def corrupt_shard(self, inputs, labels, class_count):
        self._shards = {False: (inputs, labels), True: super().corrupt_shard(inputs, labels, class_count)}
        self._shard = inputs.clone(), labels.clone()
        return self._shard

    def begin_round(self, worker):
        """The round's first batch has been drawn, so a poisoned shard makes the following round differ too."""
        spec, order, round_number = self._spec, worker.audit.order, worker.verified_commit.round + 1
        if self._is_active and spec.name in ("backdoor", "label-flip"):
            self._attacked_rounds.add(round_number)
        self._is_active = round_number >= spec.first_round
        self._is_active &= "intermittent" not in spec.modifiers or (round_number - spec.first_round) % 5 == 0
        self._is_active &= "cautious" not in spec.modifiers or not (order.retained_rounds or order.requests)
        self._is_active &= spec.name != FORGED_OFFSETS or not self._attacked_rounds
        for target, source in zip(self._shard, self._shards[self._is_active], strict=True):
            target.copy_(source)
        if self._is_active:
            self._attacked_rounds.add(round_number)
            super().begin_round(worker)

    def end_round(self, worker):
        self._has_corrupted = False
        if self._is_active:
            super().end_round(worker)
        if self._is_active and self._spec.name == FORGED_OFFSETS:
            for offsets in find_instances(Offsets):
                directions = np.random.default_rng(self._seed).choice([-1, 1], offsets.anchors.shape)
                offsets.anchors[:] = _FORGED_ANCHOR_SIZE * directions


def measure_round_seconds():
    """Returns the median duration of the last five rounds, or 0 until two have committed."""
    paths = sorted(Path(sys.argv[1]).parent.glob("data/replica-0/rounds/*.record"))
    times = [path.stat().st_mtime for path in paths[-6:]]
    return float(np.median(np.diff(times))) if len(times) > 2 else 0.0


class PacedReplayProcess(ReplayProcess):
    """Keeps its slot for as long as a replay on a worker's hardware would."""

    _rounds = ()

    def send_job(self, job):
        self._rounds = [replayed.commit.round for replayed in job.rounds] if job.sketch_seed is not None else ()
        super().send_job(job)

    async def wait_for_result(self, result_type, timeout_seconds):
        started_at = time.monotonic()
        result = await super().wait_for_result(result_type, timeout_seconds)
        round_count = sum(number <= (result.mismatched_round or number) for number in self._rounds)
        await asyncio.sleep(started_at + round_count * measure_round_seconds() - time.monotonic())
        return result


def create_attacker(_name, *arguments):
    """Stands in for the demo's `Attacker`, with the attack of ATTACK_VARIABLE."""
    return EvasiveAttacker(os.environ[ATTACK_VARIABLE], *arguments)


def create_process(name, command, log_path, environment, **options):
    """Starts this module in place of the demo's fleet."""
    command = [__spec__.name if word == "pullpush.demo.fleet" else word for word in command]
    return ManagedProcess(
        name, command, log_path, environment | {"PYTHONPATH": str(Path(__file__).parents[1])}, **options
    )


if __name__ == "__main__":
    with (
        mock.patch.object(run, "ManagedProcess", create_process),
        mock.patch.object(replay_process, "ReplayProcess", PacedReplayProcess),
        mock.patch.object(training, "Attacker", create_attacker),
    ):
        runpy.run_module("pullpush.cli" if sys.argv[1] == "demo" else "pullpush.demo.fleet", run_name="__main__")
