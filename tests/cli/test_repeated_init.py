"""`init` does not carry a value over to a run that it no longer fits."""

import sys

import numpy as np
import pytest
from msgspec.structs import replace

import pullpush
from pullpush.algorithm.settings import AlgorithmSettings
from pullpush.config import Config
from pullpush.launcher.deploy.preflight import run_offline_checks
from tests.inspection.commands import run_command

SERVERS = "--servers", "a=127.0.0.1", "--rounds", 3
TRUST = "--set", "run.trust_workers=true"
HOSTS = *SERVERS, *TRUST
SCRIPT = (
    "import numpy, pullpush, sys; pullpush.ArrayWorker({'weight': numpy.random.rand(int(sys.argv[1]), 4).astype('f')})"
)


@pytest.fixture
def model(tmp_path):
    pullpush.save_model(tmp_path / "model", {"weight": np.ones((2, 4), np.float32)})
    return tmp_path / "model"


def test_repeated_warm_start_is_compared_with_the_command(tmp_path, model):
    """WRONG-1122"""
    arguments = "init", tmp_path / "run", *HOSTS, "--workers", "a=gpu-1", "--initial-model", model
    run_command(*arguments)
    run_command(*arguments, "--", sys.executable, "-c", SCRIPT, 2)
    with pytest.raises(pullpush.ConfigError, match="other tensors than the script's model"):
        run_command(*arguments, "--", sys.executable, "-c", SCRIPT, 3)


@pytest.mark.parametrize(
    ("host_count", "options", "expected_quorum"), [(10, (), 30), (1, (), 3), (10, ("--quorum", 20), 20)]
)
def test_quorum_of_a_template_keeps_its_share_of_the_fleet(tmp_path, model, host_count, options, expected_quorum):
    """WRONG-1123"""
    fleet = "--workers", "a=gpu-0", "--workers-per-host", 4, "--quorum", 3
    run_command("init", tmp_path / "1", *HOSTS, *fleet, "--initial-model", model)
    hosts = ",".join(f"gpu-{index}" for index in range(host_count))
    template = "--template", tmp_path / "1" / "cluster.toml", "--workers", f"a={hosts}"
    run_command("init", tmp_path / "2", *template, "--initial-model", model, *options)
    assert Config.load(tmp_path / "2" / "cluster.toml").quorum == expected_quorum


def test_chained_templates_do_not_raise_the_quorum(tmp_path, model):
    options = *HOSTS, "--quorum", 14
    for night, host_count in enumerate([20, 19, 20, 21, 20]):
        hosts = ",".join(f"gpu-{index}" for index in range(host_count))
        run_command("init", tmp_path / str(night), *options, "--workers", f"a={hosts}", "--initial-model", model)
        options = "--template", tmp_path / str(night) / "cluster.toml"
    assert Config.load(options[1]).quorum == 14


def test_check_reports_a_baseline_that_the_evaluator_could_not_load(tmp_path, model):
    """OTHER-1020. `init` accepts the file's absence, since it creates the directory that is to hold it."""
    options = "--initial-model", model
    run_command("init", tmp_path / "1", *HOSTS, "--workers", "a=gpu-0", *options, "--set", "gate.baseline_model=old")
    run_command("init", tmp_path / "2", "--template", tmp_path / "1" / "cluster.toml", *options)

    def list_errors(directory):
        findings = run_offline_checks(Config.load(directory / "cluster.toml"))
        return [finding.message for finding in findings if finding.level == "error"]

    for tensors in (None, {"weight": np.ones((3, 4), np.float32)}):
        if tensors:
            pullpush.save_model(tmp_path / "2/old", tensors)
        (message,) = list_errors(tmp_path / "2")
        assert message.startswith("gate.baseline_model: ") and str(tmp_path / "2/old") in message
    assert not list_errors(tmp_path / "2/bundles/127.0.0.1")
    (tmp_path / "2/old").write_bytes(model.read_bytes())
    assert not list_errors(tmp_path / "2")


def test_repeated_options_accept_the_defaults_of_an_earlier_release(tmp_path, model):
    """OTHER-1012. Such a release wrote `download_bits = 8`, and placed three replicas on two hosts."""
    servers = "--servers", "a=127.0.0.1,127.0.0.2"
    arguments = "init", tmp_path / "run", "--workers", "a=gpu-0", "--rounds", 3, "--initial-model", model
    run_command("init", tmp_path / "new", *arguments[2:], *servers)
    document = Config.load(tmp_path / "new/cluster.toml").document
    replica = replace(document.servers[0], name="replica-2", role="replica", port=7450)
    stored = replace(document, algorithm=AlgorithmSettings(download_bits=8), servers=(*document.servers, replica))
    (tmp_path / "run").mkdir()
    stored.save(tmp_path / "run/cluster.toml")
    run_command(*arguments, *servers)
    assert Config.load(tmp_path / "run/cluster.toml").document == stored
    for options in (
        ("--servers", "a=127.0.0.1,127.0.0.3"),
        (*servers, "--first-port", 7500),
        (*servers, "--rule", "mean"),
        (*servers, "--set", "algorithm.download_bits=3"),
    ):
        with pytest.raises(pullpush.ConfigError, match="differs from these options"):
            run_command(*arguments, *options)


def test_new_run_that_tolerates_attackers_needs_auditors_or_the_statement_of_trust(tmp_path, model):
    """ACCURACY-7"""
    options = *SERVERS, "--workers", "a=gpu-0", "--initial-model", model, "--workers-per-host"
    with pytest.raises(pullpush.ConfigError, match=r"1 of its 10 workers.*--auditors.*run\.trust_workers=true"):
        run_command("init", tmp_path / "refused", *options, 10)
    assert not (tmp_path / "refused").exists()
    run_command("init", tmp_path / "small", *options, 9)
    run_command("init", tmp_path / "audited", *options, 10, "--auditors", "all=audit-a,audit-b")
    run_command("init", tmp_path / "trusted", *options, 10, *TRUST)

    path = tmp_path / "trusted/cluster.toml"  # Without the statement, it is the file of an earlier release's run.
    path.write_text(path.read_text().replace("trust_workers = true", ""))
    run_command("init", path, *options, 10)
    run_command("init", path, *options, 10, *TRUST)
    (tmp_path / "by-hand").mkdir()
    (tmp_path / "by-hand/cluster.toml").write_text(path.read_text())
    for arguments in ([tmp_path / "next", "--template", path], [tmp_path / "by-hand"]):
        with pytest.raises(pullpush.ConfigError, match="trust_workers"):
            run_command("init", *arguments, "--initial-model", model)


def test_template_gives_a_revoked_host_no_key_of_a_server_or_an_auditor(tmp_path, model):
    """SECURITY-1300"""
    options = "--workers", "a=both,gpu-1,gpu-2", "--rounds", 3, "--initial-model", model
    run_command("init", tmp_path / "1", "--servers", "a=both", *options)
    with (tmp_path / "1/cluster.toml").open("a") as file:
        file.write('\n[[revoked]]\nhost = "both"\n')
    arguments = "init", tmp_path / "2", "--template", tmp_path / "1/cluster.toml", "--initial-model", model
    for hosts in ((), ("--servers", "a=other", "--workers", "a=gpu-1,gpu-2", "--auditors", "all=both")):
        with pytest.raises(pullpush.ConfigError, match="revoked host both would get the keys"):
            run_command(*arguments, *hosts)
    assert not (tmp_path / "2").exists()
    run_command(*arguments, "--servers", "a=other")
    assert not list((tmp_path / "2").glob("*bundles/both"))


@pytest.mark.parametrize(
    ("first", "edited", "options", "expected"),
    [(None, 6, (), None), (None, 16, (), 16), (12, 6, (), 12), (12, 13, (), 13), (12, 6, ("--quorum", 7), 7)],
)
def test_template_does_not_pass_on_a_quorum_that_an_edit_lowered(tmp_path, model, first, edited, options, expected):
    """WRONG-1302"""
    path = tmp_path / "1/cluster.toml"
    fleet = "--workers", "a=gpu-0", "--workers-per-host", 20, *(("--quorum", first) if first else ())
    run_command("init", path, *HOSTS, *fleet, "--initial-model", model)
    document = Config.load(path).document
    replace(document, run=replace(document.run, quorum=edited)).save(path)
    run_command("init", tmp_path / "2", "--template", path, "--initial-model", model, *options)
    assert Config.load(tmp_path / "2/cluster.toml").run.quorum == expected


def test_new_run_needs_an_honest_majority_in_its_quorum(tmp_path, model):
    """WRONG-1302"""
    arguments = "init", tmp_path / "run", *HOSTS, "--workers", "a=gpu-0", "--workers-per-host", 20, "--quorum"
    with pytest.raises(pullpush.ConfigError, match=r"run.quorum = 4 is below 2f \+ 1 = 5"):
        run_command(*arguments, 4, "--initial-model", model)
    run_command(*arguments, 5, "--initial-model", model)
