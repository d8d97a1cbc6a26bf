"""Audited runs of a user's torch script, through `run` and through the commands of a deployment."""

import contextlib
import json
import sys

from pullpush import Client
from tests.cli.commands import reserve_port_range, run_pullpush, start_pullpush, wait_until

SOURCE = """
import os, sys, time, pullpush, torch

torch.manual_seed(0)
model = torch.nn.Linear(4, 1)
optimizer = torch.optim.SGD(model.parameters(), lr=0.02, momentum=0.5)
shard = list(torch.randn(20, 8, 4, generator=torch.Generator().manual_seed(int(os.environ["RANK"]))))
with pullpush.Worker(model, optimizer) as worker:
    is_hostile = os.environ.get("PULLPUSH_HOST") == sys.argv[1] and not worker.is_replay
    for count, inputs in enumerate(worker.iterate(shard)):
        scale = 1 + count / 100 if sys.argv[1] == "counter" else 1.001 if is_hostile else 1
        optimizer.zero_grad()
        (model(inputs) - scale * inputs.sum(1, keepdim=True) - inputs[:, :1].square()).square().mean().backward()
        optimizer.step()
        while worker.round.is_last and not worker.is_replay and not os.path.exists(sys.argv[2]):
            time.sleep(0.05)
        if not worker.is_replay and not os.path.exists(sys.argv[2]):
            time.sleep(0.1)
"""


def create_command(directory, hostile_host):
    (directory / "train.py").write_text(SOURCE)
    return "--", sys.executable, directory / "train.py", hostile_host, directory / "finish"


def has_passed_audit(client, host):
    events = (event for record in client.get_records() for event in record.audit_events)
    return any((event.host, event.verdict) == (host, "passed") for event in events)


def test_run_convicts_a_worker_and_its_spare_passes_an_audit(tmp_path):
    options = "--workers", 2, "--auditors", 1, "--spares", 1, "--quorum", 2, "--rounds", 50, "--local-steps", 5
    directory = tmp_path / "run"
    command = create_command(tmp_path, "worker-1")
    with start_pullpush("run", *options, "--no-etcd", "--output-directory", directory, *command) as launcher:
        wait_until((directory / "logs" / "coordinator-0.log").exists)
        with Client(directory / "cluster.toml", timeout_seconds=180) as client:
            wait_until(lambda: has_passed_audit(client, "spare-0"))
        (tmp_path / "finish").touch()
        assert launcher.wait() == 0
    summary = json.loads((directory / "summary.json").read_text())
    assert (summary["convicted_workers"], summary["convicted_hosts"]) == ([1], ["worker-1"])


def test_script_that_does_not_replay_is_refused_by_check_and_before_round_one(tmp_path):
    command = create_command(tmp_path, "counter")
    hosts = "--servers", "a=server", "--workers", "a=gpu", "--auditors", "a=audit"
    run_pullpush("init", tmp_path / "night", *hosts, "--rounds", 9, "--local-steps", 5, *command)
    assert "error    audits" in run_pullpush("check", tmp_path / "night", "--offline", *command, expected_code=1).stdout
    options = "--workers", 1, "--auditors", 1, "--local-steps", 5, "--no-etcd", "--output-directory", tmp_path / "run"
    assert "differs in" in run_pullpush("run", *options, *command, expected_code=2).stderr


def test_deployed_auditor_verifies_a_worker_from_its_bundle_and_ends_with_the_run(tmp_path):
    command, bundles = create_command(tmp_path, "nobody"), tmp_path / "night" / "bundles"
    hosts = "--servers", "a=127.0.0.2", "--workers", "a=gpu", "--auditors", "a=127.0.0.3"
    with contextlib.ExitStack() as stack:
        options = "--first-port", stack.enter_context(reserve_port_range()), "--rounds", 50, "--local-steps", 5
        run_pullpush("init", tmp_path / "night", *hosts, *options, *command)
        assert "replays exactly" in run_pullpush("check", tmp_path / "night", "--offline", *command).stdout
        stack.enter_context(start_pullpush("server", bundles / "127.0.0.2"))
        auditor = stack.enter_context(start_pullpush("auditor", bundles / "127.0.0.3", *command))
        stack.enter_context(start_pullpush("workers", bundles / "gpu", *command))
        with Client(tmp_path / "night" / "cluster.toml", timeout_seconds=180) as client:
            wait_until(lambda: has_passed_audit(client, "gpu"))
        (tmp_path / "finish").touch()
        summary = json.loads(run_pullpush("wait", tmp_path / "night", "--json").stdout)
        assert (summary["convicted_workers"], summary["verified_rounds"][0] > 0) == ([], True)
        assert auditor.wait(120) == 0
