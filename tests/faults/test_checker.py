"""Each check passes a correct history, and names the defect of a bad one."""

from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from harness.faults import marks
from harness.faults.checker import Evidence, find_violations
from harness.faults.disk import DiskSummary, StoredRound, summarize_disk
from harness.faults.history import (
    Answered,
    ArchiveVerified,
    Configured,
    Crashed,
    Fault,
    Finished,
    HistoryReader,
    Observed,
    Recorder,
    Requested,
    Resumed,
    Sent,
    StatusRead,
)
from harness.faults.membership import Membership, list_changes, list_file_settings
from pullpush.algorithm.settings import AlgorithmSettings

REPLICAS = ("replica-0", "replica-1", "replica-2")
FIVE_REPLICAS = (*REPLICAS, "replica-3", "replica-4")
HOSTS = ("gpu-0", "gpu-1", "gpu-2")


def create_settings(replicas=REPLICAS, hosts=HOSTS, quorum=None):
    servers = [{"name": name, "role": "replica", "host": "a", "port": 1} for name in replicas]
    workers = [{"host": host, "site": "a"} for host in hosts]
    return list_file_settings(
        {"run": {"quorum": quorum, "takeover_seconds": 15}, "servers": servers, "workers": workers}
    )


MEMBERSHIP = Membership(quorum=2, replicas=REPLICAS, hosts=HOSTS, settings=create_settings())
CONFIG = SimpleNamespace(
    min_local_steps=2,
    run=SimpleNamespace(local_steps=10),
    algorithm=AlgorithmSettings(drift_gain=0.3),
    shard_sizes=[1, 1, 1],
)


def create_observation(actor, source, number, time, **fields):
    fields = {"model_hash": f"hash{number}", "parent_hash": f"hash{number - 1}", "requested_at": time - 0.5} | fields
    return Observed(actor=actor, source=source, round=number, time=time, **fields)


def create_average(number, shared_range=(1, 1), weight_range=(0.5, 0.5), median_worker=0):
    return marks.Average(
        shared_range, {0: (0.5, 0.5), 1: weight_range}, 10 * number + median_worker, {0: 0.5, 1: weight_range[0]}
    )


class History:
    """Rounds 0 to 3, where round r is sent at time 10r - 5 and seen at 10r. Worker 2 is always late."""

    def __init__(self):
        self.config = CONFIG
        self.disks = [
            DiskSummary(f"replica-{index}", list(map(self._create_stored_round, range(4))), [], [])
            for index in range(3)
        ]
        self.events = [Configured(settings=MEMBERSHIP.settings, quorum=2, time=-1)]
        self.sent = {}
        self.answered = {}
        for number in range(4):
            for actor, source in (
                ("reader-0", "head"),
                ("reader-1", "head"),
                ("reader-0", "stream"),
                ("worker-0", "worker"),
            ):
                self.events.append(create_observation(actor, source, number, 10 * number, holders=REPLICAS[:2]))
            for worker in range(3 if number else 0):
                identity = {"worker": worker, "round": number, "mark": 10 * number + worker}
                self.sent[number, worker] = Sent(
                    **identity,
                    parent_hash=f"hash{number - 1}",
                    host=HOSTS[worker],
                    steps=10,
                    start_probe=[number - 1],
                    time=10 * number - 5,
                )
                self.answered[number, worker] = Answered(**identity, is_included=worker < 2, time=10 * number)

    @staticmethod
    def _create_stored_round(number):
        workers = [0, 1] if number else []
        return StoredRound(
            round=number,
            parent_hash=f"hash{number - 1}",
            model_hash=f"hash{number}",
            replayed_hash=f"hash{number}",
            trusts=dict.fromkeys(workers, 1.0),
            contributors=workers,
            membership=MEMBERSHIP,
            marks={worker: [10 * number + worker] for worker in workers},
            average=create_average(number) if number else None,
            probe=[number],
        )

    def add(self, *events):
        self.events += events

    def change_stored(self, number, disk_count=3, **fields):
        for disk in self.disks[:disk_count]:
            for name, value in fields.items():
                setattr(disk.rounds[number], name, value)

    def request(self, changes, outcome="confirmed", time=22, **fields):
        self.add(Requested(changes=changes, outcome=outcome, requested_at=time - 1, time=time, **fields))

    def change_membership(self, outcome="confirmed", changes=None, **fields):
        """Round 3 has version 1, with `fields` and the settings `changes`. The request for it ends with `outcome`."""
        settings = create_settings(fields.get("replicas", REPLICAS)) | (changes or {})
        membership = replace(MEMBERSHIP, position=(0, 1), settings=settings, **fields)
        self.change_stored(3, membership=membership, previous_replicas=REPLICAS if "replicas" in fields else ())
        for disk in self.disks:
            disk.position = membership.position
        if outcome:
            self.request(list_changes(MEMBERSHIP.settings, settings), outcome)
        return membership

    def see_changed_replicas(self, replicas, holders):
        """Round 3 changes the replicas, and is first seen on `holders`."""
        self.change_membership(replicas=replicas)
        self.add(create_observation("worker-1", "worker", 3, 29, holders=holders))

    def resume(self, **fields):
        """Another round 3 is seen at time 22, and given up at 24. Returns the disk that keeps it."""
        old_round = replace(self._create_stored_round(3), attempt="old", model_hash="old", replayed_hash="old")
        disk = DiskSummary("diverged", [*map(self._create_stored_round, range(3)), old_round], [], [])
        self.disks.append(disk)
        self.add(*(replace(self.sent[3, worker], time=21) for worker in old_round.contributors))
        self.see_old_round("reader-0", "head", 22)
        self.add(Crashed(actor="reader-0", error="pullpush.errors.IntegrityError: forked", time=24.5))
        fields = {"round": 2, "stored_round": 2, "requested_at": 23, "time": 24, "rejoined_at": 25} | fields
        self.add(Resumed(diverged_disk=disk.replica, **fields))
        return disk

    def see_old_round(self, actor, source, time):
        self.add(create_observation(actor, source, 3, time, attempt="old", model_hash="old"))

    def take_median(self, *sample_marks):
        """Round 2 has no marks, but the median of the samples of `sample_marks`."""
        self.config = SimpleNamespace(**vars(CONFIG) | {"algorithm": replace(CONFIG.algorithm, rule="median")})
        samples = np.median([marks.generate_samples(2, mark) for mark in sample_marks], axis=0)
        self.change_stored(2, marks={}, samples=[tuple(samples)])

    def find_violations(self, clock_error_seconds=0.0):
        events = [*self.events, *self.sent.values(), *self.answered.values()]
        return find_violations(Evidence(self.config, events, self.disks, clock_error_seconds))


def keep_round_on_removed_replica(history):
    history.change_membership(replicas=REPLICAS[:2])
    history.disks[1].rounds.pop(1)


def create_outage(started_at, ended_at, outage="storage"):
    return Fault(kind="kill", target="", started_at=started_at, time=ended_at, outage=outage)


BAD_HISTORIES = {
    "check_durability": {
        "intact on 1 disks": lambda history: [disk.rounds.pop() for disk in history.disks[:2]],
        "intact on 0 disks": lambda history: history.add(create_observation("worker-0", "worker", 4, 40)),
        "replays to other": lambda history: history.change_stored(2, 1, replayed_hash="other"),
        "cannot be replayed": lambda history: history.change_stored(3, replayed_hash=None),
        "differs from the replayed model": lambda history: history.disks[0].wrong_snapshots.append("snapshot0"),
        "read bytes with hash other": lambda history: history.add(
            create_observation("reader-0", "model", 1, 35, model_hash="other")
        ),
        "while it was on 1 disks": lambda history: history.add(
            create_observation("worker-1", "worker", 2, 19, holders=REPLICAS[:1])
        ),
        "2 disks of ('replica-0', 'replica-1', 'replica-2', 'replica-3'": lambda history: history.see_changed_replicas(
            FIVE_REPLICAS, REPLICAS[:2]
        ),
        "1 disks of ('replica-0', 'replica-1', 'replica-2')": lambda history: history.see_changed_replicas(
            FIVE_REPLICAS, FIVE_REPLICAS[2:]
        ),
        "round 1 is intact on 1 disks": keep_round_on_removed_replica,
    },
    "check_order": {
        "round 3 has 2 models": lambda history: history.change_stored(3, 1, model_hash="other", replayed_hash="other"),
        "round 2 has 2 models": lambda history: history.add(
            create_observation("worker-1", "worker", 2, 21, model_hash="other")
        ),
        "round 1 has 2 models": lambda history: history.change_stored(2, parent_hash="other"),
        "round 2 has 2 attempts": lambda history: history.change_stored(2, 1, attempt="other"),
        "2 contributor lists": lambda history: history.add(
            create_observation("reader-0", "head", 3, 31, contributors=(0, 2))
        ),
        "got round 1 after round 2": lambda history: history.add(create_observation("worker-0", "worker", 1, 21)),
        "gave round 2 after round 0": lambda history: history.add(
            *(create_observation("reader-1", "stream", number, 30 + number) for number in (0, 2))
        ),
        "after round 2 had been seen": lambda history: history.add(create_observation("reader-2", "head", 1, 21)),
        "read head 0": lambda history: history.add(create_observation("reader-2", "new client", 0, 21)),
        "round 3 has 2 attempts": lambda history: history.resume(round=3),
        "finished at round 2": lambda history: history.add(Finished(actor="worker-0", round=2, time=21)),
    },
    "check_quorum": {
        "fewer than Q = 3": lambda history: history.change_membership(quorum=3),
        "fewer than Q": lambda history: history.change_stored(2, marks={0: [20]}, contributors=[0]),
        "but contains updates of [0, 1]": lambda history: history.change_stored(2, contributors=[0, 1, 2]),
        "but contains updates of [0, 1, 2]": lambda history: history.change_stored(
            2, marks={0: [20], 1: [21], 2: [22]}
        ),
        "was sent for round 1": lambda history: history.change_stored(2, marks={0: [20], 1: [11]}),
        "it never sent": lambda history: history.sent.pop((2, 1)),
        "differs between slices": lambda history: history.change_stored(2, marks={0: [20], 1: [marks.ABSENT, 21]}),
        "with parent hash0": lambda history: setattr(history.sent[2, 1], "parent_hash", "hash0"),
        "has 1 steps": lambda history: setattr(history.sent[2, 1], "steps", 1),
        "did not start from the parent": lambda history: setattr(history.sent[2, 1], "start_probe", [0]),
        "trace of worker 2": lambda history: history.change_stored(2, traces=[(1, 2)]),
        "refused as": lambda history: setattr(history.answered[2, 1], "is_included", False),
        "round 2 does not combine": lambda history: history.take_median(20, 21, 22),
        "the updates that [0, 1] sent": lambda history: history.take_median(20, 11),
        "with parent other": lambda history: [
            history.take_median(20, 21),
            setattr(history.sent[2, 1], "parent_hash", "other"),
        ],
        "has 1 workers, but an update of 1": lambda history: history.change_stored(
            2, membership=replace(MEMBERSHIP, hosts=HOSTS[:1])
        ),
        "reported as included": lambda history: setattr(history.answered[2, 2], "is_included", True),
    },
    "check_average": {
        "(0.75, 1) times": lambda history: history.change_stored(2, average=create_average(2, shared_range=(0.75, 1))),
        "weights in (0.5, 0.6)": lambda history: history.change_stored(
            2, average=create_average(2, weight_range=(0.5, 0.6))
        ),
        "but records 0.2000": lambda history: history.change_stored(2, trusts={0: 1, 1: 0.25}),
        "has 21 in a buffer": lambda history: history.change_stored(2, average=create_average(2, median_worker=1)),
    },
    "check_refused_work": {
        "kept an offset": lambda history: setattr(history.sent[2, 2], "start_hash", "other"),
        "advanced its drift": lambda history: setattr(history.answered[2, 2], "has_advanced_correction", True),
    },
    "check_drift_gain": {"gain by 2.000": lambda history: setattr(history.answered[2, 1], "correction_step", -0.3)},
    "check_resumption": {
        "that answered had round 3": lambda history: history.resume(stored_round=3),
        "round 3 is not intact in diverged": lambda history: history.resume().rounds.pop(),
        "reader-1 was given the old round 3": lambda history: [
            history.resume(),
            history.see_old_round("reader-1", "new client", 24.8),
        ],
        "worker-1 was given the old round 3": lambda history: [
            history.resume(),
            history.see_old_round("worker-1", "worker", 26),
        ],
        "before the resume from round 2: round 3 contains 1 updates": lambda history: (
            history.resume().rounds[3].marks.pop(1)
        ),
    },
    "check_archives": {
        "verify accepted": lambda history: history.add(ArchiveVerified(defects=["round 2"], is_complete=False)),
        "left ['round 2']": lambda history: history.add(
            ArchiveVerified(defects=["round 2"], is_complete=True, error="incomplete")
        ),
        "verify: damaged": lambda history: history.add(ArchiveVerified(defects=[], is_complete=True, error="damaged")),
    },
    "check_pause": {
        "during the currency outage": lambda history: history.add(create_outage(11, 21, "currency")),
        "round 2 was committed during": lambda history: history.add(create_outage(11, 21)),
        "did not name the cause": lambda history: history.add(
            create_outage(11, 19), StatusRead(time=18, state="paused", reason="")
        ),
        "did not resume": lambda history: history.add(create_outage(31, 32)),
    },
    "check_liveness": {
        "exited": lambda history: history.add(Crashed(actor="worker-0", error="exited")),
        "IntegrityError": lambda history: history.resume(rejoined_at=24.2),
        "KeyError": lambda history: [history.resume(), history.add(Crashed(error="KeyError", time=24.5))],
    },
    "check_coverage": {"0 readers": lambda history: setattr(history, "events", history.events[:1])},
}


@pytest.mark.parametrize(
    ("check", "message"), [(check, message) for check, cases in BAD_HISTORIES.items() for message in cases]
)
def test_bad_history_is_reported(check, message):
    history = History()
    BAD_HISTORIES[check][message](history)
    assert message in "\n".join(history.find_violations()[check])


def test_correct_history_passes():
    history = History()
    history.change_stored(2, traces=[(1, 0)])
    history.answered[2, 1].correction_step = -0.15
    history.disks[2].rounds.clear()
    history.add(Finished(round=3, time=31))
    history.add(create_outage(16, 24), StatusRead(time=23, state="paused", reason="waiting for replica-0"))
    assert history.find_violations() == {}


def test_correct_change_of_membership_passes():
    history = History()
    history.see_changed_replicas(FIVE_REPLICAS, FIVE_REPLICAS[1:4])
    history.add(ArchiveVerified(defects=["round 2"], is_complete=False, error="incomplete"))
    assert history.find_violations() == {}


def test_correct_resumption_passes():
    history = History()
    history.resume()
    assert history.find_violations() == {}


def test_correct_median_passes():
    history = History()
    history.take_median(20, 21)
    assert history.find_violations() == {}


@pytest.mark.parametrize(
    ("is_median", "update_factor", "round_count", "offset", "is_accepted"),
    [
        (True, -1000, 1, 400, True),
        (True, -1000, 1, 1001, False),
        (True, -1000, 0, 0, False),
        (True, 1, 1, 1.1, False),
        (False, -1000, 1, 1.1, False),
    ],
)
def test_only_a_scaled_update_in_a_median_may_have_a_scaled_offset(
    is_median, update_factor, round_count, offset, is_accepted
):
    history = History()
    if is_median:
        history.take_median(20, 21)
        samples = (marks.generate_samples(2, 20) + update_factor * marks.generate_samples(2, 21)) / 2
        history.change_stored(2, samples=[tuple(samples)])
    history.change_stored(1, probe=[1, 0])
    history.sent[2, 0].start_probe = [1, 0]
    history.sent[2, 1].start_probe = [round_count, offset * marks.AMPLITUDE]
    history.sent[2, 1].update_factor = update_factor
    message = "round 2 contains an update of worker 1 that did not start from the parent model"
    assert history.find_violations() == ({} if is_accepted else {"check_quorum": [message]})


@pytest.mark.parametrize(("round_number", "is_accepted"), [(2, True), (3, False)])
def test_previous_drift_factor_is_accepted_only_in_the_round_that_adds_workers(round_number, is_accepted):
    history = History()
    algorithm = replace(CONFIG.algorithm, byzantine_fraction=0.25, max_shard_weight=1.25)
    history.config = SimpleNamespace(**vars(CONFIG) | {"algorithm": algorithm, "shard_sizes": [3, 3, 3] + [1] * 40})
    hosts = [f"gpu-{index}" for index in range(43)]
    membership = replace(MEMBERSHIP, position=(0, 1), hosts=tuple(hosts), settings=create_settings(hosts=hosts))
    for number in (2, 3):
        history.change_stored(number, membership=membership)
    history.answered[round_number, 1].correction_step = -0.15
    assert ("check_drift_gain" not in history.find_violations()) == is_accepted


@pytest.mark.parametrize(
    ("update_factor", "correction_step", "has_restored_correction", "is_accepted"),
    [
        (-1000, 0.0, True, True),
        (-1000, 0.005, True, True),
        (-1000, 0.0, False, False),
        (-1000, -0.075, False, False),
        (1, 0.0, True, False),
        (-10, 0.0, True, False),
    ],
)
def test_only_a_scaled_update_may_be_left_out_of_the_correction(
    update_factor, correction_step, has_restored_correction, is_accepted
):
    history = History()
    history.sent[2, 1].update_factor = update_factor
    history.answered[2, 1].correction_step = correction_step
    history.answered[2, 1].has_restored_correction = has_restored_correction
    assert ("check_drift_gain" not in history.find_violations()) == is_accepted


def test_stale_head_within_the_clock_error_passes():
    history = History()
    history.add(create_observation("reader-2", "head", 1, 21))
    assert history.find_violations(clock_error_seconds=1) == {}


def create_aggregate(*updates, parameter_count=0):
    """Returns the sum of (weight, worker, round, mark) updates."""
    total = marks.create_model(4, parameter_count)
    for weight, *identity in updates:
        update = marks.create_model(4, parameter_count)
        marks.add_update(update, 4, *identity)
        for name in marks.TENSOR_NAMES:
            total[name] += np.float32(weight) * update[name]
    return total


def test_marks_show_each_update_and_any_trace():
    aggregate = create_aggregate((0.5, 0, 5, 77), (0.01, 1, 5, 2**32 - 1), (0.002, 3, 4, 99))
    assert marks.decode_marks(aggregate, 4, 5) == ({0: [77], 1: [2**32 - 1]}, [(4, 3)])


def test_marks_show_mixed_and_partial_updates():
    aggregate = create_aggregate((0.3, 0, 5, 77), (0.1, 0, 5, 99), (0.3, 1, 5, 55))
    aggregate[marks.TENSOR_NAMES[3]][:] = 0
    assert marks.decode_marks(aggregate, 4, 5)[0] == {0: [marks.GARBLED, marks.ABSENT], 1: [marks.ABSENT, 55]}


def test_average_shows_the_weights_and_a_misplaced_block():
    aggregate = create_aggregate((0.75, 0, 5, 77), (0.25, 1, 5, 99), parameter_count=2**17)
    average = marks.measure_average(aggregate, 4, 5, [1])
    assert (average.shared_range, average.weight_ranges) == (pytest.approx((1, 1)), {1: (0.25, 0.25)})
    blocks = aggregate[marks.TENSOR_NAMES[3]][marks.PHASE_COUNT * 4 :]
    blocks[:] = np.roll(blocks, 1, axis=0)
    assert marks.measure_average(aggregate, 4, 5, []).shared_range == pytest.approx((-1, 1))


def test_history_ignores_a_torn_last_line(tmp_path):
    recorder = Recorder(tmp_path, "worker-0")
    recorder.record(Crashed(error="whole"))
    recorder.close()
    with next(tmp_path.iterdir()).open("ab") as file:
        file.write(b'{"type":"Cra')
    assert [event.error for event in HistoryReader(tmp_path).read_new_events()] == ["whole"]


def test_parser_replays_a_calibration_round():
    summary = summarize_disk(Path(__file__).parents[1] / "inspection" / "stored_warm_start", None)
    assert [stored.replayed_hash for stored in summary.rounds] == [stored.model_hash for stored in summary.rounds]
    assert (len(summary.rounds), summary.damaged_files, summary.wrong_snapshots) == (4, [], [])
