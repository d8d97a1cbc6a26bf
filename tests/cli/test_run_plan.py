"""The round that `pullpush check` predicts from given measurements, and the run that it recommends."""

import itertools
from dataclasses import replace

import pytest

from pullpush.algorithm.settings import AlgorithmSettings
from pullpush.config import ClusterFile, Config, RunSettings, WorkerGroup
from pullpush.launcher.deploy.round_model import CpuSeconds, Network, RoundModel
from pullpush.launcher.deploy.run_plan import PlanInputs, check_plan
from pullpush.launcher.topology import plan_servers
from pullpush.protocol.layout import Layout, TensorSpec
from pullpush.protocol.messages import LinkMeasurement
from pullpush.server.coordinator.recovery import create_manifest
from pullpush.storage.model_state import Slicing

VALUE_COUNT = 25_600_000
FAST_RATE = 1e15
NO_CPU_TIME = CpuSeconds(0, 0, 0, 0)
NIGHT = PlanInputs(step_seconds=0.026, window_seconds=8 * 3600, remaining_round_count=1000, max_round_count=10**6)


def create_model(directory, host_rate=2.5e8, link_rate=1.1e8, round_trip=0.05, *, server_sites="abcd", **options):
    """Four sites of 64 workers, with 8 aggregators in each of `server_sites`. Every payload has 4 bytes per value."""
    ports = itertools.count(7400)
    hosts = {site: [f"server-{site}{index}" for index in range(8)] for site in server_sites}
    document = ClusterFile(
        run=RunSettings(rounds=1000, deadline_seconds=options.get("deadline_seconds")),
        algorithm=AlgorithmSettings(rule=options.get("rule", "spectral"), upload_bits=32, download_bits=32),
        servers=plan_servers(hosts, True, lambda _: next(ports)),
        workers=tuple(WorkerGroup(host=f"gpu-{site}{index}", site=site) for site in "abcd" for index in range(64)),
    )
    config = Config(document, directory / "cluster.toml")
    slicing = Slicing(create_manifest(config, Layout([TensorSpec("weight", "float32", (VALUE_COUNT,))])))
    return RoundModel(config, slicing, Network(host_rate, [LinkMeasurement(link_rate, round_trip)]), NO_CPU_TIME)


def test_slow_hosts_cost_each_aggregator_its_workers_uploads_and_downloads(tmp_path):
    model = create_model(tmp_path, 1e8, FAST_RATE, 0)
    transfer_seconds = 4 * VALUE_COUNT / 1e8
    assert model.predict_sync_seconds() == pytest.approx(2 * 8 * transfer_seconds)
    assert model.predict_sync_seconds(aggregators_per_site=2) == pytest.approx(2 * 32 * transfer_seconds)
    # A worker's own link is the limit once the aggregators outnumber the workers.
    assert model.predict_sync_seconds(aggregators_per_site=128) == pytest.approx(2 * transfer_seconds)


@pytest.mark.parametrize(
    ("options", "expected_transfer_count"),
    [({}, 2 / 4), ({"rule": "median"}, 64 / 4 + 1 / 4), ({"server_sites": "ab"}, 2 * 64 / 2)],
)
def test_slow_links_carry_sums_unless_updates_must_leave_their_site(tmp_path, options, expected_transfer_count):
    model = create_model(tmp_path, FAST_RATE, 1e7, 0, **options)
    assert model.predict_sync_seconds() == pytest.approx(expected_transfer_count * 4 * VALUE_COUNT / 1e7, rel=1e-3)


def test_recommended_run_fills_the_window(tmp_path):
    _, size, _ = check_plan(create_model(tmp_path), NIGHT)
    run_seconds = size.figures["rounds"] * size.figures["round_seconds"]
    assert 0.99 * NIGHT.window_seconds < run_seconds < NIGHT.window_seconds
    assert f"local_steps = {size.figures['local_steps']} and rounds = {size.figures['rounds']};" in size.message


def test_slower_network_gets_longer_rounds_and_more_aggregators(tmp_path):
    _, fast_size, fast_aggregators = check_plan(create_model(tmp_path, host_rate=1e11), NIGHT)
    _, slow_size, slow_aggregators = check_plan(create_model(tmp_path, host_rate=1e9), NIGHT)
    assert slow_size.figures["local_steps"] > fast_size.figures["local_steps"]
    assert slow_aggregators.figures["aggregators_per_site"] > fast_aggregators.figures["aggregators_per_site"]


def test_small_disks_get_fewer_and_longer_rounds(tmp_path):
    _, size, _ = check_plan(create_model(tmp_path), replace(NIGHT, max_round_count=300))
    assert size.figures["rounds"] in (299, 300)
    assert "with more disk space" in size.message


@pytest.mark.parametrize(
    ("window_seconds", "expected_levels"),
    [(None, ["ok", "ok"]), (3600, ["warning", "ok"]), (1, ["warning", "warning"])],
)
def test_run_that_exceeds_the_window_is_a_warning(tmp_path, window_seconds, expected_levels):
    findings = list(check_plan(create_model(tmp_path), replace(NIGHT, window_seconds=window_seconds)))
    assert [finding.level for finding in findings[:2]] == expected_levels


def test_fixed_deadline_limits_the_predicted_steps(tmp_path):
    prediction = next(check_plan(create_model(tmp_path, deadline_seconds=2.61), NIGHT))
    assert prediction.figures["local_steps"] == 100
