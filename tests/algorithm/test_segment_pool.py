"""A worker's passes over the model give the same bits on any number of threads."""

import threading

import numpy as np
import pytest

from pullpush.algorithm.codec import encode
from pullpush.algorithm.consensus import ConsensusState
from pullpush.algorithm.outer.interface import OuterCoefficients
from pullpush.algorithm.segment_pool import SegmentPool
from pullpush.protocol.layout import TensorSpec
from pullpush.protocol.records import resolve_algorithm
from pullpush.storage.model_state import ModelState
from tests.server.builders import create_config, create_slicing


def run_rounds(thread_count, slice_order):
    slicing = create_slicing((TensorSpec("weight", "float32", (2_500_000,)),), 2, 3)
    pool = SegmentPool(thread_count)
    model = ModelState(slicing, pool)
    state = ConsensusState(resolve_algorithm(create_config()), slicing.layout.block_tensors, pool=pool)
    generator = np.random.default_rng(0)
    results = []
    for _ in range(2):
        state.begin_round(model.parameters, 100.0)
        state.local += generator.standard_normal(len(state.local), np.float32)
        state.record_work(np.ones(1, np.float32), 1.0)
        results += [state.encode_update(blocks).tobytes() for blocks in slicing.block_ranges]
        payloads = [encode(generator.standard_normal(slicing.get_value_count(i), np.float32), 3) for i in range(2)]
        for index in slice_order:
            model.apply_slice(index, payloads[index], OuterCoefficients(1.3, 0.9), observe=state.absorb_aggregate)
        results += [model.compute_hash(), *(array.tobytes() for array in state.export_state().values())]
    return results


def test_rounds_depend_neither_on_the_thread_count_nor_on_the_order_of_the_slices():
    expected = run_rounds(1, [0, 1])
    assert run_rounds(3, [0, 1]) == expected
    assert run_rounds(4, [1, 0]) == expected


def test_exception_of_another_thread_is_raised_after_all_parts_have_ended():
    finished_parts = []

    def process_part(part):
        finished_parts.append(part)
        if threading.current_thread() is not caller:
            raise ValueError("failed")

    caller = threading.current_thread()
    with pytest.raises(ValueError, match="failed"):
        SegmentPool(3).run(process_part, range(7))
    assert sorted(index for part in finished_parts for index in part) == list(range(7))
