"""Convictions and pardons through the operator's commands, with real servers and mock workers and auditors."""

import json

from prometheus_client.parser import text_string_to_metric_families

from harness.mock_audits import start_mock_fleet
from pullpush.config import Config
from pullpush.inspection.summary import write_run_outputs
from tests.cli.commands import SCRIPT, run_pullpush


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
