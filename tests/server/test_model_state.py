"""Applying and hashing a model in parts."""

import numpy as np

from pullpush.algorithm.codec import encode
from pullpush.algorithm.outer.interface import OuterCoefficients
from pullpush.protocol.layout import TensorSpec
from pullpush.storage.model_state import ModelState, compute_model_hash
from tests.server.builders import create_slicing

SLICING = create_slicing((TensorSpec("weight", "float32", (1_100_000,)),), 1, download_bits=3)


def test_segments_in_any_order_and_a_threaded_hash_give_the_same_model():
    payload = encode(np.random.default_rng(0).standard_normal(SLICING.layout.value_count, np.float32), 3)
    coefficients = OuterCoefficients(rate=1.3, momentum=0.9)
    parent = ModelState(SLICING)
    parent.apply_slice(0, payload, coefficients)
    child = ModelState(SLICING)
    for segments in (slice(5, None), slice(0, 1), slice(1, 5)):
        child.apply_slice(0, payload, coefficients, parent=parent, segments=segments)
    parent.apply_slice(0, payload, coefficients)
    assert child.compute_hash(thread_count=4) == compute_model_hash(parent.get_tensors())
