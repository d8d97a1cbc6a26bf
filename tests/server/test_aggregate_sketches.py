"""Real aggregators give the leader the sketch of each rounded aggregate (WRONG-501)."""

import numpy as np
from msgspec.structs import replace

from harness.mock_audits import SETTINGS, start_mock_fleet
from pullpush.algorithm.codec import decode
from pullpush.algorithm.sketch import TENSOR_SKETCH_SIZE, Projection
from pullpush.protocol.messages import AggregateSketch
from pullpush.protocol.records import AttemptId
from pullpush.server.coordinator.audits.aggregates import AggregateSketches
from pullpush.storage.model_state import Slicing
from pullpush.storage.store import Store
from tests.server.builders import create_slicing

TENSORS = {"bias": np.zeros(1024, np.float32), "weight": np.zeros(8192, np.float32)}
ALGORITHM = replace(SETTINGS, download_bits=3, drift_gain=1.0, drift_decay=0.9)


def compute_correction(fleet, task):
    """Returns the drift correction of a mock worker after the last round of `task`. Its rate sums are 1."""
    slicing = Slicing(fleet.client.get_manifest())
    store = Store(fleet.cluster.config.get_data_directory("replica-0"))
    correction = np.zeros(slicing.layout.value_count, np.float32)
    for record in fleet.client.get_records(1, task.contributions[-1].header.round):
        payloads = store.read_whole_aggregate(slicing, record.commit)
        sizes = map(slicing.get_value_count, slicing.parameter_indices)
        aggregate = [
            decode(payload, 3, np.empty(size, np.float32)) for payload, size in zip(payloads, sizes, strict=False)
        ]
        update = np.random.default_rng([task.worker, record.round]).standard_normal(len(correction), np.float32)
        correction = ALGORITHM.drift_decay * correction + np.concatenate(aggregate) - update
    return correction


def report_correction(fleet, worker, shift_in_spreads):
    """Returns the verdict on the worker's true correction, shifted by a vector with the norm `shift_in_spreads`."""
    (auditor,) = fleet.auditors
    projection = Projection(0, Slicing(fleet.client.get_manifest()).layout.block_tensors)
    while True:
        task = auditor.poll()
        correction = compute_correction(fleet, task)
        if task.worker == worker:
            correction += shift_in_spreads * fleet.client.get_head().commit.spread / np.sqrt(len(correction))
        auditor.report(task, correction_sketches=projection.measure(correction.view(np.uint8), 32)[2].tobytes())
        if task.worker == worker:
            return fleet.get_status().audits.verdict_counts


def test_leader_follows_corrections_through_3_bit_aggregates_and_a_failover(tmp_path):
    with start_mock_fleet(tmp_path, tensors=TENSORS, algorithm=ALGORITHM, site_count=2) as fleet:
        fleet.run_rounds(4)
        fleet.restart_servers([server.name for server in fleet.cluster.config.get_servers("coordinator")])
        fleet.run_rounds(2)
        assert report_correction(fleet, 0, 0.0).keys() == {"passed"}
        fleet.run_rounds()
        assert report_correction(fleet, 1, 0.15).get("reset") == 1


def test_tensors_of_an_unreported_slice_have_no_sketch():
    slicing = create_slicing(slice_count=3)
    aggregates = AggregateSketches(slicing)
    for attempt, indices in (("abandoned", range(3)), ("committed", (0, 1, 1))):
        for index in indices:
            tensors = slicing.get_tensor_range(index)
            content = np.ones((tensors.stop - tensors.start, TENSOR_SKETCH_SIZE), np.float32).tobytes()
            aggregates.add_sketches([AggregateSketch(5, attempt, index, content)], head_round=4)
    expected = aggregates.sum_slices(AttemptId(5, "abandoned"))
    assert expected.min() == 1
    expected[slicing.get_tensor_range(2)] = np.nan
    np.testing.assert_array_equal(aggregates.sum_slices(AttemptId(5, "committed")), expected)
    aggregates.add_sketches([], head_round=6)
    assert np.isnan(aggregates.sum_slices(AttemptId(5, "abandoned"))).all()
