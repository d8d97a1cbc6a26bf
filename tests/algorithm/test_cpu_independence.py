"""A server's CPU type must not change a round's weights or its aggregate."""

import os
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

from pullpush.algorithm import threads
from pullpush.algorithm.linear_algebra import compute_gram, multiply_arrays, multiply_sparse
from pullpush.algorithm.rules.coordinate_wise import compute_trimmed_mean

PROGRAM = """
import hashlib

import numpy as np

from harness.sketch_fleet import Fleet
from pullpush.algorithm.sum_encoding import encode_with_feedback

fleet = Fleet(50)
biases = 0.3 * fleet.draw_sketches(10).repeat(5, axis=0)
digest = hashlib.sha256()
min_fraction = 1.0
for _ in range(30):
    sketches = fleet.draw_sketches() + biases
    sketches[:6] = sketches[0] + biases[-1]  # Identical updates tie in the search for groups.
    tensor_sketches = sketches[:, :96].reshape(50, 3, 32).astype(np.float32) * np.float32([[1], [0.1], [0.1]])
    squared_norms = np.square(tensor_sketches, dtype=np.float64).sum(axis=2)
    result = fleet.compute_weights(sketches, tensor_sketches=tensor_sketches, squared_norms=squared_norms)
    min_fraction = min(min_fraction, result.weight_fractions.min())
    for array in (result.weights, result.state, np.array([result.spread, result.rate_factor])):
        digest.update(array.tobytes())
assert min_fraction < 0.9
residual = np.zeros(40 * 260, np.uint8)
for bits in (3, 4, 3):
    values = fleet.draw_sketches(10).astype(np.float32).ravel()
    digest.update(encode_with_feedback(values, bits, residual, residual, bits).tobytes())
print(digest.hexdigest())
"""


def compute_digest(variables, preamble=""):
    command = [sys.executable, "-c", preamble + PROGRAM]
    return subprocess.check_output(command, env=os.environ | variables, cwd=Path(__file__).parents[2], timeout=300)


def test_weights_and_codes_are_the_same_without_vector_extensions(tmp_path):
    extensions = np.show_config("dicts")["SIMD Extensions"].get("found", [])
    oldest_cpu = {
        "OPENBLAS_CORETYPE": "Nehalem",
        "NPY_DISABLE_CPU_FEATURES": " ".join(extensions),
        "NUMBA_CPU_NAME": "generic",
        "NUMBA_CACHE_DIR": str(tmp_path),
    }
    assert compute_digest(oldest_cpu) == compute_digest({})


def test_concurrent_filters_change_no_bit():
    preamble = "from pullpush.algorithm import threads; threads._MIN_PART_OPERATIONS = 1"
    assert compute_digest({}, preamble) == compute_digest({})


@pytest.mark.parametrize("shapes", [((37, 23), (23, 19)), ((5, 3), (3, 1)), ((23,), (23, 19)), ((37, 23), (23,))])
def test_product_equals_that_of_numpy(shapes):
    left, right = (np.random.default_rng(0).standard_normal(shape[::-1], np.float32).T for shape in shapes)
    np.testing.assert_allclose(multiply_arrays(left, right), left @ right, atol=1e-5)


def test_threads_change_no_bit(monkeypatch):
    rows = np.random.default_rng(0).standard_normal((600, 1024), np.float32)
    sparse = rows[:9, :600] * (rows[:9, :600] > 1)
    results = []
    for operation_count in (1, 10**15):
        monkeypatch.setattr(threads, "_MIN_PART_OPERATIONS", operation_count)
        products = multiply_arrays(sparse, rows), multiply_sparse(sparse, rows)
        results.append([compute_gram(rows), *products, compute_trimmed_mean(rows, 60)])
    assert [array.tobytes() for array in results[0]] == [array.tobytes() for array in results[1]]
    np.testing.assert_allclose(results[0][0], rows @ rows.T, atol=1e-3 * 1024)
    np.testing.assert_allclose(results[0][2], sparse @ rows, atol=1e-3)
