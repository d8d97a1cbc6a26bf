"""Applies the promotion gate to a run: reads the evaluations, and waits for those that the verdict needs."""

import time
from collections.abc import Callable, Sequence

from pullpush.client import Client
from pullpush.config import GateSettings
from pullpush.errors import ConfigError, RejectedModelError, UnavailableError
from pullpush.inspection.console import print_message
from pullpush.inspection.evaluation import Evaluation, decode_evaluations, select_evaluations
from pullpush.inspection.gate import Verdict, find_ungated_best, get_evaluation_interval, select_model
from pullpush.inspection.run_files import RunFiles
from pullpush.protocol.records import Record
from pullpush.storage.store import Store

_POLL_SECONDS = 0.2


class Gate:
    """The promotion gate of one run."""

    def __init__(self, client: Client, files: RunFiles) -> None:
        self._client = client
        self._files = files
        self._model_hashes: list[str] = []
        """The model hash of each committed round that was read so far."""

    @property
    def settings(self) -> GateSettings:
        """The current `[gate]` table."""
        return self._client.config.document.gate if self._client.config else self._files.load_gate_settings()

    def read_gated_evaluations(self, *, has_evaluator: bool = False) -> list[Evaluation] | None:
        """Returns the evaluations of this run's commits, or None if the gate is not in force."""
        settings = self.settings
        if settings.mode == "off":
            return None
        lines = self._client.read_evaluation_lines()
        decoded = decode_evaluations(lines or [])
        # Evaluations of releases up to 0.2.3 lack round 0 and `evaluator_started_at`.
        evaluations = [entry for entry in decoded if entry.evaluator_started_at is not None]
        is_stated = settings.mode == "required" or settings.min_accuracy is not None or settings.baseline_model
        if not (has_evaluator or is_stated or evaluations or (lines is not None and not decoded)):
            return None
        if evaluations and max(evaluation.round for evaluation in evaluations) >= len(self._model_hashes):
            records = self._client.iterate_committed_records(len(self._model_hashes))
            self._model_hashes += [record.commit.model_hash for record in records]
        hashes = dict(enumerate(self._model_hashes))
        return [entry for entry in evaluations if hashes.get(entry.round) == entry.model_hash]

    def read_evaluations(self, records: Sequence[Record]) -> list[Evaluation]:
        """Returns one evaluation per evaluated record in `records`, from any machine and any release."""
        model_hashes = {record.round: record.commit.model_hash for record in records}
        return select_evaluations(decode_evaluations(self._client.read_evaluation_lines() or []), model_hashes)

    def _select_model(
        self, evaluations: Sequence[Evaluation] | None, last_round: int, *, use_best: bool = False
    ) -> tuple[int, Verdict]:
        settings = self.settings
        if evaluations is None:
            reason = 'gate.mode is "off"' if settings.mode == "off" else "the run has no evaluator"
            return self._find_ungated_best_round() if use_best else last_round, Verdict("unchecked", reason)
        interval = get_evaluation_interval(self._client.get_manifest().settings["run.rounds"])
        return select_model(evaluations, settings, last_round, interval, use_best=use_best)

    def _find_ungated_best_round(self) -> int:
        hashes = {record.round: record.commit.model_hash for record in self._client.iterate_committed_records()}
        decoded = decode_evaluations(self._client.read_evaluation_lines() or [])
        best = find_ungated_best(
            [entry for entry in decoded if hashes.get(entry.round) == entry.model_hash], max(hashes)
        )
        if best is None or best.value is None:
            raise ConfigError("--best needs an evaluation with a finite value; run an evaluator, or give --round")
        return best.round

    def read_verdict(self, round_number: int) -> Verdict:
        """Returns the verdict on a round, from the evaluations so far."""
        return self._select_model(self.read_gated_evaluations(), round_number)[1]

    def wait_for_verdict(
        self, head: Record, poll_evaluator: Callable[[], bool | None] = lambda: None
    ) -> tuple[int, Verdict]:
        """Returns the first evaluated round from `head` on, and its verdict. An overdue run can go past `head`.

        `poll_evaluator` returns whether the caller's own evaluator is running, or None if the caller has none. The wait
        ends when that evaluator has exited, or after `gate.timeout_seconds` without a new evaluation.
        """
        evaluation_count, progressed_at, has_reported = 0, time.monotonic(), False
        while True:
            is_running = poll_evaluator()
            try:
                evaluations = self.read_gated_evaluations(has_evaluator=is_running is not None)
            except UnavailableError:  # An evaluator waits through an outage too.
                if (
                    not (evaluation_count or is_running)
                    or time.monotonic() > progressed_at + self.settings.timeout_seconds
                ):
                    raise
                time.sleep(_POLL_SECONDS)
                continue
            rounds = [evaluation.round for evaluation in evaluations or []]
            if len(rounds) != evaluation_count:
                evaluation_count, progressed_at = len(rounds), time.monotonic()
            round_number = min((number for number in rounds if number >= head.round), default=head.round)
            _, verdict = self._select_model(evaluations, round_number)
            # The caller's evaluator may supersede an earlier evaluator's verdict, and exits by itself after the final
            # round.
            is_pending = verdict.state == "incomplete" or (is_running and head.commit.is_final)
            if (
                not is_pending
                or is_running is False
                or time.monotonic() > progressed_at + self.settings.timeout_seconds
            ):
                return round_number, verdict
            if verdict.state == "incomplete" and not has_reported:
                print_message(f"Waiting up to {self.settings.timeout_seconds:g} s for an evaluation: {verdict.reason}")
                has_reported = True
            time.sleep(_POLL_SECONDS)

    def select_export(self, *, use_best: bool) -> int | None:
        """Returns the round for `export`, or None to leave the default to the client.

        Raises RejectedModelError unless the gate accepts that round, whatever the state of the run.
        """
        head, is_head = self._client.find_last_committed()
        last_round = head.round
        is_incomplete = self.read_verdict(last_round).state == "incomplete"
        if is_incomplete and self._client.config and any(self._client.get_replica_statuses().values()):
            last_round, _ = self.wait_for_verdict(head)
        round_number, verdict = self._select_model(self.read_gated_evaluations(), last_round, use_best=use_best)
        if verdict.state == "passed" and not self._client.config and not self._files.cluster_file.exists():
            raise ConfigError(
                f"{Store(self._files.source).location} lacks the run's [gate] table, as one replica's directory and "
                f"its archive do; give the run's cluster file, or `--round {round_number}`"
            )
        if not verdict.is_accepted:
            best = "" if verdict.best_round is None else f", and `--round {verdict.best_round}` the best round"
            advice = f"`--round {round_number}` exports it even so{best}"
            raise RejectedModelError(f"{describe_rejection(verdict)}; {advice}")
        # The client decides whether the last round of unfinished directories can stand for the run.
        return round_number if use_best or head.commit.is_final or (is_head and self._client.config) else None


def describe_rejection(verdict: Verdict) -> str:
    """Returns the first part of the error for a verdict that does not accept its model."""
    remedy = "; run the evaluator to its end, then `wait` or `export`" if verdict.state == "incomplete" else ""
    return f"the promotion gate rejects the model: {verdict.reason}{remedy}"
