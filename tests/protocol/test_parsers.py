"""Damaged and arbitrary input to every file parser gives the right value or a clear error, never a wrong value."""

import contextlib

import ml_dtypes
import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from pullpush.config import Config
from pullpush.errors import ConfigError, IntegrityError
from pullpush.files import compute_hash
from pullpush.protocol.layout import Layout, TensorSpec
from pullpush.protocol.records import Commit, Record, RoundTimings
from pullpush.storage.model_file import load_model, save_model
from pullpush.storage.model_state import compute_model_hash
from pullpush.storage.store import Store
from tests.manual import read_snippets
from tests.server.builders import SPECS, create_config, create_slicing

seeded = settings(derandomize=True, deadline=None, database=None, max_examples=300)
edits = st.lists(st.tuples(st.floats(0, 1), st.integers(0, 6), st.binary(max_size=4)), min_size=1, max_size=3)
TENSORS = {"b": np.arange(6, dtype=np.float32).reshape(2, 3), "a": np.ones(2, ml_dtypes.bfloat16), "c": np.array(7)}


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    return tmp_path_factory.mktemp("parsers")


def damage_file(path, changes):
    content = bytearray(path.read_bytes())
    for position, length, replacement in changes:
        offset = int(position * len(content))
        content[offset : offset + length] = replacement
    path.write_bytes(content)


@seeded
@given(changes=edits)
def test_damaged_record_is_never_returned(directory, changes):
    store = Store(directory)
    commit = Commit(round=3, attempt="1-ab", parent_hash="p", model_hash="m")
    record = Record(commit=commit, config_hash="c", committed_at=1.0, contributors=(1, 2))
    store.create()
    store.write_record(record)
    damage_file(store.get_path(3, "record"), changes)
    with contextlib.suppress(IntegrityError):
        assert store.read_record(3) == record


@seeded
@given(changes=edits)
def test_damaged_aggregate_or_snapshot_is_never_returned(directory, changes):
    store = Store(directory)
    slicing = create_slicing()
    generator = np.random.default_rng(0)
    payloads = [generator.integers(256, size=slicing.get_aggregate_size(i), dtype=np.uint8) for i in slicing.indices]
    hashes = tuple(map(compute_hash, payloads))
    commit = Commit(round=4, attempt="1-ab", parent_hash="p", model_hash="m", aggregate_hashes=hashes)
    store.create()
    store.write_aggregate(4, "1-ab", payloads)
    store.write_snapshot_part(commit, 0, payloads[:1])
    for suffix in ("aggregate", "snapshot0"):
        damage_file(store.get_path(4, f"1-ab.{suffix}"), changes)
    for index, payload in enumerate(payloads):
        with contextlib.suppress(IntegrityError):
            assert np.array_equal(store.read_aggregate(slicing, commit, index), payload)
    with contextlib.suppress(IntegrityError):
        assert np.array_equal(store.read_snapshot_part(commit, 0), payloads[0])


@seeded
@given(damage=st.binary(max_size=40))
def test_torn_timings_line_hides_no_other_line(directory, damage):
    store = Store(directory)
    path = directory / "timings.jsonl"
    timings = RoundTimings(**dict.fromkeys(RoundTimings.__struct_fields__, 1) | {"site_bytes": {}, "attempt": "a"})
    path.write_bytes(b'{"round":' + damage)
    store.append_timings(timings)
    assert store.read_timings() == [timings]


@seeded
@given(changes=edits)
def test_damaged_cluster_file_loads_or_names_the_file(directory, changes):
    path = directory / "cluster.toml"
    create_config(4, 2, 1, quorum=3).document.save(path)
    damage_file(path, changes)
    try:
        config = Config.load(path)
    except ConfigError as error:
        assert str(path) in str(error)
    else:
        assert 1 <= config.quorum <= config.worker_count


@seeded
@given(changes=edits)
def test_damaged_model_file_loads_consistently_or_names_the_file(directory, changes):
    path = directory / "model.safetensors"
    save_model(path, TENSORS)
    damage_file(path, changes)
    try:
        tensors, specs = load_model(path)
    except ConfigError as error:
        assert str(path) in str(error)
    else:
        assert specs is None or {spec.name: spec.shape for spec in specs} == {k: v.shape for k, v in tensors.items()}


def test_documented_hash_recipe_reproduces_the_model_hash(tmp_path, monkeypatch, capsys):
    save_model(tmp_path / "model.safetensors", TENSORS)
    monkeypatch.chdir(tmp_path)
    exec(read_snippets("storage.md", "python")[0], {})
    assert capsys.readouterr().out.strip() == compute_model_hash(TENSORS)


def test_other_architecture_is_refused_with_the_first_difference():
    with pytest.raises(ConfigError, match=r"has parameter 'bias' \(float32 \[8\]\) where the run has .*\[7\]"):
        Layout(SPECS).check_specs([SPECS[0], TensorSpec("bias", "float32", (8,)), *SPECS[3:]])


def test_model_past_the_size_limit_is_refused():
    with pytest.raises(ConfigError, match="trainable parameters; the supported range is 1 to 4,294,967,296"):
        Layout([TensorSpec("weight", "float32", (2**17, 2**16))])
