"""What an aggregator holds of an upload with forged scales, and what a whitening makes of it."""

import asyncio
import itertools
from unittest.mock import Mock

import numpy as np
import pytest
from aiohttp import StreamReader

from pullpush.algorithm.codec import decode, encode, split_payload
from pullpush.algorithm.defaults import resolve_settings
from pullpush.algorithm.kernels import BLOCK_SIZE
from pullpush.algorithm.settings import AlgorithmSettings
from pullpush.server.aggregator.uploads import Uploads
from tests.server.builders import create_header, create_slicing

SLICING = create_slicing(slice_count=1)
VALUE_COUNT = 9 * BLOCK_SIZE


def create_uploads(bits):
    settings = resolve_settings(AlgorithmSettings(upload_bits=bits), worker_count=20, round_count=9, local_steps=9)
    return Uploads(SLICING, settings, 0)


def create_payload(bits, seed=0):
    return encode(np.random.default_rng(seed).standard_normal(VALUE_COUNT, np.float32), bits)


def upload_payload(uploads, payload):
    """Returns the payload that the aggregator holds afterwards."""

    async def receive_payload():
        body = StreamReader(Mock(), len(payload), loop=asyncio.get_running_loop())
        body.feed_data(payload.tobytes())
        body.feed_eof()
        uploads.open_round(uploads.round + 1)
        await uploads.receive(0, 0, create_header(uploads.round), body)

    asyncio.run(receive_payload())
    return uploads.held[0, 0].payload.copy()


@pytest.mark.parametrize("bits", [2, 4, 8, 32])
@pytest.mark.parametrize("scale", [1e-43, -1e-37, 1e-20])
def test_blocks_whose_squares_would_be_subnormal_are_held_as_zeros(bits, scale):
    payload = create_payload(bits)
    expected = decode(payload, bits, np.empty(VALUE_COUNT, np.float32))
    expected[BLOCK_SIZE:] = 0
    scales, _ = split_payload(payload, VALUE_COUNT, bits)
    scales[len(scales) * BLOCK_SIZE // VALUE_COUNT :] = scale
    held = upload_payload(create_uploads(bits), payload)
    np.testing.assert_array_equal(decode(held, bits, np.empty(VALUE_COUNT, np.float32)), expected)


@pytest.mark.filterwarnings("error::RuntimeWarning")
@pytest.mark.parametrize("forged_count", [6, 20, 32])
def test_accepted_uploads_never_give_a_non_finite_or_zero_sketch(forged_count):
    """The fit caps 6 of its 32 samples."""
    uploads = create_uploads(2)
    sketcher = uploads.sketchers[0]
    for weight_scale, bias_scale in itertools.product([0, 1e-23, 2e-18, 1, 1e12], repeat=2):
        payloads = [create_payload(2, seed) for seed in range(32)]
        for payload in payloads[:forged_count]:
            split_payload(payload, VALUE_COUNT, 2)[0][:] = [weight_scale] * 8 + [bias_scale]
        whitening = sketcher.fit_whitening([upload_payload(uploads, payload) for payload in payloads])
        sketch, _ = sketcher.create_sketcher(whitening).measure(create_payload(2), 2)
        assert np.isfinite(sketch).all() and sketch.any(), (weight_scale, bias_scale)
