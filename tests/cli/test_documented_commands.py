"""Runs the snippets of the launcher's docs and examples. Remote hosts are directories and loopback addresses."""

import os
import re
import shlex
from pathlib import Path

import msgspec
import pytest
import typer

from pullpush.cli.main import app
from pullpush.client import Client
from pullpush.config import Config, RunSettings, ServerSpec, WorkerGroup
from pullpush.launcher.processes import ManagedProcess
from tests.cli.commands import PULLPUSH, SCRIPT, read_rounds, reserve_port_range
from tests.manual import ROOT, read_page, read_snippets

STAND_INS = {
    "pullpush": f'exec {shlex.join(PULLPUSH)} "$@"',
    "python": f"exec {shlex.join(SCRIPT)}",
    "rsync": 'mkdir -p "hosts/${4/://}" && cp -a "$3." "hosts/${4/://}"',
    "ssh": 'cd "hosts/$1" && shift && exec "$@"',
    "scontrol": "printf '%s\\n' 127.0.0.2 127.0.0.3 127.0.0.4 gpu-1 gpu-2",
    "srun": 'while [[ $1 == --* ]]; do shift; done; exec "$@"',
}


def run_script(directory, script, *arguments, expected_code=0):
    (directory / "bin").mkdir(exist_ok=True)
    for name, body in STAND_INS.items():
        (directory / "bin" / name).write_text(f"#!/bin/bash\n{body}\n")
        (directory / "bin" / name).chmod(0o755)
    environment = {"PATH": f"{directory / 'bin'}:{os.environ['PATH']}"}
    environment |= {"SLURM_JOB_NODELIST": "nodes", "SLURMD_NODENAME": "127.0.0.2", "LOCAL_DIRECTORY": str(directory)}
    with reserve_port_range() as first_port:
        script = script.replace("--rounds 600", f"--rounds 3 --first-port {first_port}").replace("06:00", "8h")
        command = ["bash", "-ec", f"cd {shlex.quote(str(directory))}\n{script}", "script", *arguments]
        process = ManagedProcess("script", command, directory / "script.log", environment)
        try:
            process.start()
            assert process.wait() == expected_code, process.read_log_tail(40)
        finally:
            process.kill()


def test_commands_page(tmp_path):
    run_script(tmp_path, "".join(read_snippets("commands.md", "sh")))
    (warm_directory,) = (tmp_path / "runs").glob("run-*")
    assert read_rounds(warm_directory)[0]["parent_hash"] == read_rounds(tmp_path / "runs/first")[-1]["model_hash"]


def test_deployment_page(tmp_path):
    *steps, next_night, resume, reset = read_snippets("deployment.md", "sh")
    script = "".join(steps) + f"{resume.strip()} 2>&1 | grep 'end at round 3, not at round 412'\n"
    script += f"ssh server-a {reset.strip()} 2>&1 | grep 'etcd has a quorum'\n"
    script += next_night
    for number, site in enumerate("abc", 2):
        script = script.replace(f"server-{site}", f"127.0.0.{number}")
    run_script(tmp_path, script)
    with Client(tmp_path / "archives/night") as client:
        assert list(client.verify())[-1].commit.model_hash == read_rounds(tmp_path / "night")[-1]["model_hash"]
    assert len(list((tmp_path / "next-night/bundles").iterdir())) == 9


def test_configuration_page_changes_a_setting_on_one_machine(tmp_path):
    run_script(tmp_path, *read_snippets("configuration.md", "sh"))
    with Client(tmp_path / "tuned/cluster.toml") as client:
        assert client.get_manifest().settings["algorithm.push"] == 0.1
    assert read_rounds(tmp_path / "tuned")[-1]["is_final"]


def test_slurm_example(tmp_path):
    run_script(tmp_path, (ROOT / "examples/deploy/train.sbatch").read_text(), "my run", "python", "train.py")
    assert read_rounds(tmp_path / "my run")[-1]["is_final"]
    shared_files = [Path(parent, name) for parent, _, names in os.walk(tmp_path / "my run") for name in names]
    assert any(path.suffix == ".record" for path in shared_files)
    assert [path for path in shared_files if path.suffix == ".seed" or b"PRIVATE KEY" in path.read_bytes()] == []
    (worker_bundle,) = tmp_path.glob("pullpush.*-gpu-2")
    assert {path.name for path in worker_bundle.glob("credentials/*")} == {"ca.pem", "host.name", "host-gpu-2.pem"}
    assert worker_bundle.stat().st_mode & 0o077 == 0


def test_slurm_example_gives_up_its_nodes_if_every_worker_keeps_failing(tmp_path):
    script = (ROOT / "examples/deploy/train.sbatch").read_text()
    run_script(tmp_path, script, "run", *SCRIPT, "--fault", "crash", expected_code=143)
    assert "the data set is missing" in (tmp_path / "script.log").read_text()


def test_slurm_example_exports_the_model_and_reports_failed_post_processing(tmp_path):
    script = (ROOT / "examples/deploy/train.sbatch").read_text()
    run_script(tmp_path, script, "run", "sh", "-c", "python && false", expected_code=10)
    assert (tmp_path / "run" / "model.safetensors").exists()


def test_batch_script_resumes_with_another_model_only_on_request_or_after_a_requeue(tmp_path):
    script = (ROOT / "examples/deploy/train.sbatch").read_text().partition("run_on_node()")[0]
    command = [SCRIPT[0], "-c", "import numpy, pullpush; pullpush.ArrayWorker({'weight': numpy.random.rand(9)})"]
    run_script(tmp_path, script, "--resume", "night", *command)
    run_script(tmp_path, script, "night", *command, expected_code=2)
    run_script(tmp_path, script, "--resume", "night", *command)
    run_script(tmp_path, f"SLURM_RESTART_COUNT=1\n{script}", "night", *command)


def test_batch_script_resumes_with_an_edited_cluster_file_but_not_on_other_nodes(tmp_path):
    """HANG-135. The script runs up to the start of its servers."""
    script = (ROOT / "examples/deploy/train.sbatch").read_text().partition("run_on_node()")[0]
    run_script(tmp_path, script, "night", "python")
    path = tmp_path / "night" / "cluster.toml"
    path.write_text(path.read_text().replace("[run]", "[run]\nquorum = 1"))
    run_script(tmp_path, script, "night", "python")
    assert Config.load(tmp_path / "night" / "bundles" / "gpu-1" / "cluster.toml").quorum == 1
    path.write_text(path.read_text().replace("gpu-2", "gpu-3"))
    run_script(tmp_path, script, "night", "python", expected_code=2)
    assert "--nodelist" in (tmp_path / "script.log").read_text()


@pytest.mark.parametrize("name", ["server", "workers"])
def test_systemd_example_has_a_valid_command(name):
    unit = (ROOT / f"examples/deploy/pullpush-{name}@.service").read_text()
    _, command_name, *arguments = shlex.split(re.search("ExecStart=(.*)", unit)[1])
    context = typer.main.get_command(app).commands[command_name].make_context(command_name, arguments)
    assert str(context.params["cluster_file"]).endswith("/%i/cluster.toml")


def test_kubernetes_example_matches_the_schema():
    validator = pytest.importorskip("kubernetes_validate.utils")
    resources = validator.resources_from_file(str(ROOT / "examples/deploy/kubernetes.yaml"))
    kinds = [validator.validate(resource, validator.latest_version(), strict=True) for resource in resources]
    assert len(kinds) == 5


def test_commands_page_names_every_command_and_help_explains_every_option():
    text = read_page("commands.md")
    for name, command in typer.main.get_command(app).commands.items():
        assert f"`{name}`" in text
        assert [parameter.name for parameter in command.params if not parameter.help] == []


@pytest.mark.parametrize("path", sorted(ROOT.glob("docs/*.md")), ids=lambda path: path.name)
def test_documented_command_lines_use_only_existing_options(path):
    commands = typer.main.get_command(app).commands
    text = path.read_text().replace("\\\n", "")
    for name, arguments in re.findall(rf"pullpush ({'|'.join(commands)}) ([^`\n]*)", text):
        options = {
            option for parameter in commands[name].params for option in parameter.opts + parameter.secondary_opts
        }
        assert set(re.findall(r"(?<!\S)--[\w-]+", arguments.partition(" -- ")[0])) <= options | {"--help"}


def test_configuration_page_has_a_valid_file_and_names_every_key(tmp_path):
    (tmp_path / "cluster.toml").write_text(read_snippets("configuration.md", "toml")[0])
    assert Config.load(tmp_path / "cluster.toml").worker_count == 2
    text = read_page("configuration.md")
    names = [field.name for table in (RunSettings, ServerSpec, WorkerGroup) for field in msgspec.structs.fields(table)]
    assert [name for name in names if f"`{name}`" not in text] == []
