"""Convictions and pardons through the operator's commands, with real servers and mock workers and auditors."""

import json
import shutil

import pytest
from msgspec.structs import replace
from prometheus_client.parser import text_string_to_metric_families

from harness.mock_audits import start_mock_fleet
from pullpush.config import Config
from pullpush.errors import ConfigError
from pullpush.inspection.summary import write_run_outputs
from pullpush.launcher.deploy.revocations import find_revoked_hosts
from pullpush.protocol.roster import CONVICTION_REASON, Dismissal
from pullpush.revocation_files import read_revocations, record_revocations
from tests.cli.commands import SCRIPT, run_pullpush, wait_until


def test_conviction_is_visible_and_passes_to_the_next_run_unless_it_is_pardoned(tmp_path):
    directory = tmp_path / "night"
    with start_mock_fleet(directory) as fleet:
        fleet.run_rounds(3)
        fleet.convict(0)
        fleet.run_rounds()
        fleet.convict(1)
        fleet.send_contributions()
        text = run_pullpush("status", directory).stdout
        assert "Convicted   workers 0, 1\n" in text
        assert "auditor-0" in text
        assert "audit: worker 0 on worker-0 " in run_pullpush("log", directory).stdout
        families = text_string_to_metric_families(run_pullpush("metrics", directory).stdout)
        values = {(sample.name, *sample.labels.values()): sample.value for f in families for sample in f.samples}
        assert values["pullpush_convicted_workers",] == values["pullpush_audit_verdicts_total", "convicted"] == 2

        assert write_run_outputs(fleet.client, directory, {})["convicted_workers"] == [0, 1]

        assert "neither convicted" in run_pullpush("pardon", directory, 1, 2, expected_code=2).stderr
        assert json.loads(run_pullpush("pardon", directory, 1, "--json").stdout) == {"pardoned": [1]}
        fleet.wait_for_announcement(lambda announcement: announcement.head.round == 5)  # The pardon ends the pause.
        fleet.start_worker(1)
        fleet.run_rounds()
        run_pullpush("init", tmp_path / "next", "--template", directory / "cluster.toml", "--", *SCRIPT)
    assert Config.load(tmp_path / "next" / "cluster.toml").revoked_hosts == {"worker-0"}
    assert not Config.load(directory / "cluster.toml").revoked_hosts
    assert "Convicted   worker 0\n" in run_pullpush("status", directory).stdout


def test_pardoned_worker_returns_to_the_round_that_its_conviction_paused(tmp_path):
    """TEST-1002"""
    with start_mock_fleet(tmp_path) as fleet:
        fleet.run_rounds(3)
        fleet.convict(0)
        head = fleet.run_rounds()
        fleet.convict(1)
        fleet.client.pardon(1)
        fleet.start_worker(1)
        record = fleet.run_rounds()
    assert record.round == head.round + 1
    assert 1 in record.contributors and 0 not in record.contributors


def test_convictions_that_paused_the_run_pass_to_the_templates_after_its_servers_are_lost(tmp_path):
    """SECURITY-1001. The second conviction is in no record. SECURITY-1132: the summary predates both."""
    directory = tmp_path / "night"
    with start_mock_fleet(directory) as fleet:
        fleet.run_rounds(3)
        write_run_outputs(fleet.client, directory, {})
        fleet.convict(0)
        fleet.run_rounds()
        fleet.convict(1)
        fleet.client.archive(tmp_path / "archive")
    shutil.rmtree(directory / "data")
    expected_hosts = {"worker-0", "worker-1"}
    assert find_revoked_hosts(Config.load(tmp_path / "archive" / "cluster.toml")) == expected_hosts
    config = Config.load(directory / "cluster.toml")
    with pytest.raises(ConfigError, match="only the run's servers know"):  # The run had not ended.
        find_revoked_hosts(config)
    stated = Config(replace(config.document, run=replace(config.run, revoked_workers=())), config.path)
    assert find_revoked_hosts(stated) == expected_hosts


def test_resume_restores_a_conviction_that_no_replica_has_and_a_pardon_still_ends_it(tmp_path):
    """SECURITY-1001. The recorded conviction stands for one that only a lost replica has stored."""
    with start_mock_fleet(tmp_path) as fleet:
        fleet.run_rounds(3)
        client = fleet.client
        conviction = Dismissal(worker=1, host="worker-1", reason=CONVICTION_REASON, rounds=(1,), detail="a, b")
        record_revocations(client.config, [conviction])
        client.resume(client.get_head().round)
        wait_until(lambda: client.get_membership().roster.dismissals == (conviction,))
        assert client.get_status().revoked == [1]
        client.pardon(1)
        pardon = replace(conviction, is_pardoned=True)
        assert read_revocations(client.config) == {conviction, pardon}
        wait_until(lambda: all(pardon in status.revoked for status in client.get_replica_statuses().values()))
        assert (client.get_status().revoked, client.get_revocations()) == ([], set())
