"""ACCURACY-41: the stored seed of the sketches."""

from types import SimpleNamespace

import pytest

from pullpush.errors import ConfigError
from pullpush.transport.certificate_authority import create_credentials
from pullpush.transport.credentials import SKETCH_SEED_FILE, read_sketch_seed


@pytest.fixture
def config(tmp_path):
    document = SimpleNamespace(spares=())
    return SimpleNamespace(credentials_directory=tmp_path, servers={}, auditors={}, worker_hosts=[], document=document)


def test_every_flipped_bit_of_a_new_seed_is_refused(config, tmp_path):
    create_credentials(config)
    path = tmp_path / SKETCH_SEED_FILE
    content = path.read_bytes()
    assert read_sketch_seed(config) == int(content)
    for bit in range(8 * len(content)):
        path.write_bytes((int.from_bytes(content, "big") ^ 1 << bit).to_bytes(len(content), "big"))
        with pytest.raises(ConfigError, match="is damaged"):
            read_sketch_seed(config)


def test_every_truncation_of_a_new_seed_is_refused(config, tmp_path):
    """OTHER-60"""
    create_credentials(config)
    path = tmp_path / SKETCH_SEED_FILE
    content = path.read_bytes()
    for length in range(len(content)):
        path.write_bytes(content[:length])
        with pytest.raises(ConfigError, match="is damaged"):
            read_sketch_seed(config)


@pytest.mark.parametrize("seed", [0, 10**29, 2**128 - 1])
def test_seed_of_an_earlier_release_is_accepted(config, tmp_path, seed):
    (tmp_path / SKETCH_SEED_FILE).write_text(f"{seed}\n")
    assert read_sketch_seed(config) == seed
