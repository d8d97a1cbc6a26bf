"""Recorded workers and readers. They act through the public interfaces only."""

import contextlib
import json
import os
import random
import re
import sys
import threading
import time
import traceback
import zlib

import msgspec
import numpy as np
from safetensors.numpy import load_file

from harness.faults import marks
from harness.faults.disk import list_holders
from harness.faults.history import Answered, Crashed, Finished, MembershipRead, Observed, Recorder, Sent, StatusRead
from harness.faults.membership import parse_membership
from pullpush import ArrayWorker, Client, load_worker_config
from pullpush.errors import IntegrityError, RunFailedError, UnavailableError
from pullpush.protocol.correction_copy import decode_correction
from pullpush.transport.credentials import HOST_VARIABLE
from pullpush.worker.environment import select_worker_state_directory

LATE_PROBABILITY = 0.01
DIVERGENCE_PROBABILITY = 0.005


def _create_observation(config, source, commit, **fields):
    observed_at = time.time()
    directory = _find_replica_directory(config)
    return Observed(
        time=observed_at,
        source=source,
        round=commit.round,
        model_hash=commit.model_hash,
        attempt=commit.attempt,
        parent_hash=commit.parent_hash,
        holders=list_holders(directory, commit) if directory else None,
        **fields,
    )


def _find_replica_directory(config):
    """Returns the parent of all replicas' directories, or None if they are on several machines."""
    if (link := config.resolve_path("replicas")).exists():
        return link
    is_local = all(config.get_data_directory(server.name).exists() for server in config.get_servers("replica"))
    return config.resolve_path(config.run.data_directory) if is_local else None


def run_worker(config, history_directory, index, train_seconds, is_uniform, update_factor=1.0, max_worker_count=None):
    """Contributes marked updates until the run ends. Returns the reason if the run stops admitting this worker.

    Speeds vary, and a few updates are late or non-finite. With `is_uniform`, every update has all H steps and is a
    function of the worker and the round, so that two runs commit the same bytes. Each update is multiplied by
    `update_factor`. The marked model is for `max_worker_count` workers, by default those of `config`.
    """
    recorder = Recorder(history_directory, f"worker-{index}", os.environ.get(HOST_VARIABLE))
    try:
        with ArrayWorker(load_file(config.resolve_path(config.run.initial_model)), config.path, index=index) as worker:
            options = train_seconds, is_uniform, update_factor, max_worker_count or config.worker_count
            _run_rounds(worker, recorder, *options)
    except Exception as error:
        if isinstance(error, RunFailedError) and re.search("revoked|drained|has moved", str(error)):
            return str(error)
        recorder.record(Crashed(error=traceback.format_exc()))
        if isinstance(error, IntegrityError):  # Without a traceback in the log, since `resume` may explain it.
            sys.exit(str(error))
        raise


def _run_rounds(worker, recorder, train_seconds, is_uniform, update_factor, max_worker_count):
    config = worker.config
    index = worker.index
    previous_round = None
    included_round = None
    while current := worker.begin_round():
        recorder.record(_create_observation(config, "worker", worker.verified_commit))
        start = {"parent_hash": current.parent_hash, "start_probe": marks.get_probe(worker.tensors)}
        start["attempt"] = worker.verified_commit.attempt
        if included_round != current.number - 1:
            start["start_hash"] = marks.hash_model(worker.tensors)
        generator = random.Random(f"{index} {current.number} {current.number == previous_round}")
        previous_round = current.number
        if is_uniform:
            time.sleep(train_seconds * random.random())
            step_count = config.run.local_steps
            mark = zlib.crc32(f"{index} {current.number}".encode()) | 1
        else:
            step_count = _take_steps(worker, generator, train_seconds)
            mark = random.getrandbits(32) | 1
        marks.add_update(worker.tensors, max_worker_count, index, current.number, mark, update_factor)
        if not is_uniform and generator.random() < DIVERGENCE_PROBABILITY:
            worker.tensors[marks.TENSOR_NAMES[-1]][-1, -1] = np.nan
        identity = {"worker": index, "round": current.number, "mark": mark}
        recorder.record(Sent(**identity, **start, steps=step_count, update_factor=update_factor))
        stored_corrections = _read_stored_corrections(worker) if update_factor != 1 else []
        answer = _finish_round(worker, step_count, identity, max_worker_count)
        answer.has_restored_correction = any(np.array_equal(worker.correction, other) for other in stored_corrections)
        recorder.record(answer)
        included_round = current.number if answer.is_included else None
    recorder.record(_create_observation(config, "worker", worker.verified_commit))
    final_hash = marks.hash_model(worker.tensors)
    recorder.record(Observed(source="model", round=worker.verified_commit.round, model_hash=final_hash))
    recorder.record(Finished(round=worker.verified_commit.round))


def _read_stored_corrections(worker):
    """Returns zeros, and the drift correction in each of the worker's intact files."""
    corrections = [np.zeros_like(worker.correction)]
    for path in select_worker_state_directory(worker.config).glob(f"corrections/worker-{worker.index}.[01]"):
        correction = np.empty_like(worker.correction)
        if decode_correction(np.fromfile(path, np.uint8), worker._slicing.manifest.run_id, correction):
            corrections.append(correction)
    return corrections


def _finish_round(worker, step_count, identity, max_worker_count):
    correction = worker.correction[: marks.PHASE_COUNT * max_worker_count * marks.BLOCK_SIZE]
    previous = correction.copy()
    update = worker.parameters[: len(correction)] - worker.start[: len(correction)]
    outcome = worker.finish_round(step_count, 1.0)
    has_advanced = bool(correction.any() and (correction != previous).any())
    answer = Answered(
        **identity, is_included=outcome.is_included, reason=outcome.reason, has_advanced_correction=has_advanced
    )
    answer.attempt = worker.verified_commit.attempt
    if outcome.is_included and worker.verified_commit.round == answer.round:
        config = worker.config
        peak_index = np.abs(update).argmax()
        increment = correction[peak_index] - worker.algorithm.drift_decay * previous[peak_index]
        answer.correction_step = float(increment / update[peak_index]) * config.run.local_steps / step_count
    return answer


def _take_steps(worker, generator, train_seconds):
    slowdown = (3 if worker.index % 12 == 5 else 1) * generator.uniform(0.8, 1.2)
    step_count = 0
    while not worker.is_round_over(step_count):
        time.sleep(slowdown * train_seconds / worker.config.run.local_steps)
        step_count += 1
    if generator.random() < LATE_PROBABILITY:
        # Spread around the deadline, so that some uploads race with the seal and the commit.
        time.sleep(generator.uniform(0, 0.6 + train_seconds))
    return step_count


def run_archiver(config):
    """Archives the run into `archive` in the operator's directory, and starts again after an outage."""
    while True:
        with contextlib.suppress(UnavailableError), Client(config.path, timeout_seconds=5) as client:
            client.archive(config.resolve_path("operator", "archive"))
            return


def run_retainer(config):
    """Follows the run into the operator's newest `retained*`, and has the replicas delete all that they may."""
    operator_directory = config.resolve_path("operator").resolve()
    archive_directory = max(operator_directory.glob("retained-*"), default=operator_directory / "retained")
    with Client(config.path, timeout_seconds=5) as client:
        client.archive(archive_directory, follow=True, keep_rounds=1)


def run_reader(config, history_directory, name, interval_seconds):
    """Polls the head, the status and the membership, follows the commits, and rereads models, to the final round."""
    recorder = Recorder(history_directory, name)
    is_finished = threading.Event()

    def poll_head(client, source="head"):
        requested_at = time.time()
        head = client.get_head()
        recorder.record(
            _create_observation(config, source, head.commit, contributors=head.contributors, requested_at=requested_at)
        )

    def poll_head_with_new_client(_):
        with Client(config.path, timeout_seconds=5) as client:
            poll_head(client, "new client")

    def poll_status(client):
        status = client.get_status()
        has_head = status.head is not None
        recorder.record(StatusRead(leader=status.leader, has_head=has_head, state=status.state, reason=status.reason))

    def poll_membership(client):
        requested_at = time.time()
        fields = json.loads(msgspec.json.encode(client.get_membership()))
        recorder.record(MembershipRead(membership=parse_membership(fields), requested_at=requested_at))

    def reread_model(client):
        head_round = client.get_head().round
        number = random.choice([head_round, random.randint(0, head_round)])
        recorder.record(Observed(source="model", round=number, model_hash=marks.hash_model(client.get_model(number))))

    def follow_commits(client):
        for record in client.follow_commits():
            recorder.record(_create_observation(config, "stream", record.commit, contributors=record.contributors))
        recorder.record(Finished(round=record.round))
        is_finished.set()

    def repeat_read(read, delay_seconds):
        with Client(config.path, timeout_seconds=5) as client:
            while not is_finished.is_set():
                try:
                    read(client)
                except UnavailableError:
                    pass
                except Exception:
                    recorder.record(Crashed(error=traceback.format_exc()))
                is_finished.wait(delay_seconds * random.uniform(0.5, 1.5))

    interval_counts = {
        poll_head: 1,
        poll_status: 3,
        poll_membership: 4,
        poll_head_with_new_client: 5,
        reread_model: 15,
        follow_commits: 15,
    }
    threads = [
        threading.Thread(target=repeat_read, args=(read, count * interval_seconds), daemon=True)
        for read, count in interval_counts.items()
    ]
    for thread in threads:
        thread.start()
    for thread in threads:  # Python's executors refuse work once the main thread has ended.
        thread.join()


def _run_launched_worker(train_seconds, max_worker_count):
    """The script that `pullpush workers` runs on a spare. Like a user's, it fails once the run refuses it."""
    config = load_worker_config()
    index = int(os.environ["PULLPUSH_WORKER_INDEX"])
    sys.exit(run_worker(config, config.resolve_path("history"), index, train_seconds, False, 1.0, max_worker_count))


if __name__ == "__main__":
    _run_launched_worker(float(sys.argv[1]), int(sys.argv[2]))
