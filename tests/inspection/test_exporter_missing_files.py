"""A running exporter outlives the absence of its run's files."""

import json
import shutil

import numpy as np
import pytest

from harness.clusters import start_array_cluster
from pullpush.client import Client
from pullpush.config import RunSettings
from pullpush.errors import ConfigError
from pullpush.inspection.metrics import RunCollector
from pullpush.inspection.run_files import RunFiles
from tests.cli.commands import wait_until
from tests.inspection.test_local_directories import create_stopped_run


@pytest.mark.parametrize("name", ["current", "run/credentials/operator-default.pem"])
def test_exporter_serves_no_stale_values_while_files_are_missing_and_recovers(tmp_path, capsys, name):
    link = tmp_path / "current"
    link.symlink_to(tmp_path / "run")

    def read_round():
        collector.refresh()
        return collector.registry.get_sample_value("pullpush_round")

    with (
        start_array_cluster(tmp_path / "run", {"weight": np.zeros(4, "f")}, RunSettings(rounds=2)),
        Client(link / "cluster.toml") as client,
    ):
        client.get_head()
        files = RunFiles.locate(link)
        collector = RunCollector(client, files)
        (tmp_path / name).rename(tmp_path / "moved")
        assert [read_round(), read_round()] == [None, None]
        assert collector.registry.get_sample_value("pullpush_state", {"state": "no-leader"}) == 1
        assert capsys.readouterr().err.count("until the run can be read") == 1
        with pytest.raises(ConfigError, match="is missing"):
            RunCollector(client, files)
        (tmp_path / "moved").rename(tmp_path / name)
        wait_until(lambda: read_round() == 0)
        collector._client.close()


def test_exporter_of_an_archive_outlives_its_extension(archive, tmp_path):
    directory = tmp_path / "copy"
    with Client(archive) as client:
        client.archive(directory)
    with Client(directory) as client:
        collector = RunCollector(client, RunFiles.locate(directory))
        last_round = collector.registry.get_sample_value("pullpush_round")
        path = directory / "archive.json"
        index = json.loads(path.read_text())
        path.write_text(json.dumps(index | {"round": index["round"] + 1}))  # `archive` writes the index first.
        collector.refresh()
        assert collector.registry.get_sample_value("pullpush_round") is None
        path.write_text(json.dumps(index))
        collector.refresh()
        collector._client.close()
    assert collector.registry.get_sample_value("pullpush_round") == last_round


def test_exporter_does_not_report_a_missing_archive_as_archived(archive, tmp_path):
    directory = shutil.copytree(archive, tmp_path / "copy")
    with Client(directory) as client:
        collector = RunCollector(client, RunFiles.locate(directory))
        directory.rename(tmp_path / "moved")
        collector.refresh()
        assert collector.registry.get_sample_value("pullpush_state", {"state": "no-leader"}) == 1
        (tmp_path / "moved").rename(directory)
        collector.refresh()
        collector._client.close()
    assert collector.registry.get_sample_value("pullpush_round")


def test_exporter_of_a_stopped_run_outlives_a_damaged_record(archive, tmp_path):
    """HANG-182"""
    run = create_stopped_run(tmp_path / "run", archive, [6] * 3)
    with Client(run / "cluster.toml") as client:
        collector = RunCollector(client, RunFiles.locate(run))
        for path in run.glob("data/*/rounds/00000006.record"):
            path.write_bytes(b"damaged")
        collector.refresh()
        collector._client.close()
    assert collector.registry.get_sample_value("pullpush_state", {"state": "no-leader"}) == 1
    assert collector.registry.get_sample_value("pullpush_round") is None


def test_left_out_workers_are_omitted_while_no_round_is_readable(archive, tmp_path):
    """WRONG-174"""
    run = create_stopped_run(tmp_path / "run", archive, [6] * 3)
    with Client(run / "cluster.toml", timeout_seconds=0) as client:
        collector = RunCollector(client, RunFiles.locate(run))
        assert collector.registry.get_sample_value("pullpush_left_out_workers", {"site": "a"}) is not None
        shutil.rmtree(run / "data")
        collector.refresh()
    assert collector.registry.get_sample_value("pullpush_left_out_workers", {"site": "a"}) is None
