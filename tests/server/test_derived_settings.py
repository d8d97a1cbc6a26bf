"""Round 0 fixes the value of each "auto" setting."""

from pathlib import Path

import msgspec
import numpy as np
import pytest

import pullpush
from harness.clusters import start_array_cluster
from pullpush.algorithm.settings import AlgorithmSettings
from pullpush.config import Config, RunSettings
from pullpush.errors import ConfigError
from pullpush.protocol.records import resolve_fixed_settings
from pullpush.storage.store import Store
from tests.server.builders import create_config, create_slicing

STORED_RUN = Path(__file__).parents[1] / "inspection" / "stored_run"
TENSORS = {"weight": np.zeros(512, np.float32)}


def create_manifest(config):
    return msgspec.structs.replace(create_slicing().manifest, settings=resolve_fixed_settings(config))


def test_commits_and_workers_use_the_values_of_the_manifest(tmp_path):
    run = RunSettings(rounds=200, local_steps=500, quorum=1, min_local_steps=500, deadline_seconds=0.1)
    with start_array_cluster(tmp_path, TENSORS, run, worker_count=4, algorithm=AlgorithmSettings()) as cluster:
        with pullpush.ArrayWorker(TENSORS, cluster.config.path, index=0) as worker:
            worker.begin_round()
            worker.parameters += 1
            assert worker.finish_round(500, 1.0).is_included
        with pullpush.Client(cluster.config.path) as client:
            settings = client.get_manifest().settings
    assert 'outer_momentum = "auto"' in cluster.config.path.read_text()
    assert worker.verified_commit.outer_coefficients == (1.3, 0.35, None, ())
    assert settings["algorithm.outer_momentum"] == worker.algorithm.outer_momentum == 0.35


def test_added_workers_do_not_change_the_values():
    config = create_config(worker_count=4)
    larger_config = create_config(worker_count=64)
    manifest = create_manifest(config)
    manifest.check_config(larger_config)
    assert manifest.get_algorithm(larger_config) == manifest.get_algorithm(config)
    assert manifest.get_algorithm(larger_config) != create_manifest(larger_config).get_algorithm(larger_config)


def test_explicit_value_must_be_the_one_that_the_run_derived():
    manifest = create_manifest(create_config(worker_count=4))
    manifest.check_config(create_config(worker_count=4, algorithm=AlgorithmSettings(outer_momentum=0.35)))
    with pytest.raises(ConfigError, match=r"outer_momentum = 0\.85, but the run started with 0\.35"):
        manifest.check_config(create_config(worker_count=4, algorithm=AlgorithmSettings(outer_momentum=0.85)))


def test_run_of_the_first_release_keeps_its_values_if_the_cluster_file_omits_them():
    stored_config = Config.load(STORED_RUN / "cluster.toml")
    config = Config(msgspec.structs.replace(stored_config.document, algorithm=AlgorithmSettings()), stored_config.path)
    manifest = Store(STORED_RUN).read_record(0).manifest
    settings = manifest.get_algorithm(config)
    assert (settings.outer_rate, settings.outer_momentum, settings.drift_decay) == (1.3, 0.9, 0.97)
    assert (settings.download_bits, settings.quantizer) == (8, "peak")


@pytest.mark.parametrize(("download_bits", "site_sum_bits"), [(4, 8), (8, 8), (32, 32)])
def test_run_of_an_earlier_release_keeps_its_codecs_in_a_large_fleet(download_bits, site_sum_bits):
    config = create_config(worker_count=64)
    settings = create_slicing(download_bits=download_bits).manifest.get_algorithm(config)
    assert (settings.download_bits, settings.site_sum_bits) == (download_bits, site_sum_bits)
    assert (settings.quantizer, settings.has_sum_feedback) == ("peak", False)
    settings = create_manifest(config).get_algorithm(config)
    assert (settings.download_bits, settings.site_sum_bits) == (3, 3)
    assert (settings.quantizer, settings.has_sum_feedback) == ("fitted", True)
