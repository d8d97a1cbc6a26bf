"""A server host needs only the core dependencies. The environment here has those, and nothing else."""

import importlib.metadata
import json
import subprocess
import sysconfig
import tomllib
import venv
from pathlib import Path

import pytest
import torch
from packaging.requirements import Requirement

from tests.cli.commands import SCRIPT
from tests.manual import ROOT


def list_distributions(requirement_texts):
    """Returns the installed distributions that these requirements need, transitively and without extras."""
    distributions = {}
    for requirement in map(Requirement, requirement_texts):
        if requirement.marker is None or requirement.marker.evaluate({"extra": ""}):
            distribution = importlib.metadata.distribution(requirement.name)
            distributions |= {distribution.name: distribution} | list_distributions(distribution.requires or [])
    return distributions


@pytest.fixture(scope="module")
def python(tmp_path_factory):
    directory = tmp_path_factory.mktemp("core")
    venv.create(directory, symlinks=True)
    packages = Path(sysconfig.get_path("purelib", "venv", {"base": str(directory)}))
    dependencies = tomllib.loads((ROOT / "pyproject.toml").read_text())["project"]["dependencies"]
    targets = {"pullpush": ROOT / "src" / "pullpush"}
    for distribution in list_distributions(dependencies).values():
        names = {path.parts[0] for path in distribution.files} - {"..", "__pycache__"}
        targets |= {name: distribution.locate_file(name) for name in names}
    assert not targets.keys() & {"torch", "matplotlib", "jinja2"}
    for name, target in targets.items():
        (packages / name).symlink_to(target)
    metadata_directory = packages / "pullpush-0.dist-info"
    metadata_directory.mkdir()
    (metadata_directory / "METADATA").write_text("Name: pullpush\nVersion: 0\n")
    return directory / "bin" / "python"


def run_python(python, directory, *arguments, expected_code=0):
    result = subprocess.run([python, "-I", *arguments], cwd=directory, capture_output=True, text=True)
    assert result.returncode == expected_code, result.stderr
    return result


def test_whole_run_needs_no_extra_and_the_other_commands_name_theirs(python, tmp_path):
    def run_command(*arguments, expected_code=0):
        return run_python(python, tmp_path, "-m", "pullpush.cli", *arguments, expected_code=expected_code)

    script = ["--", python, SCRIPT[1]]
    summary = run_command("run", "--workers=2", "--rounds=2", "--output-directory=run", "--json", *script).stdout
    assert json.loads(summary)["is_final"]
    for command in ("status", "metrics", "verify", "export"):
        run_command(command, "run")
    run_command("archive", "run", "archive")
    run_command("init", "night", "--template=run/cluster.toml", "--initial-model=model.safetensors")

    torch.save({"weight": torch.zeros(300)}, tmp_path / "model.pt")
    for arguments, extra in [
        (["report", "run"], "report"),
        (["demo"], "torch"),
        (["run", "--initial-model=model.pt", *script], "torch"),
    ]:
        assert f'pip install ".[{extra}]"' in run_command(*arguments, expected_code=2).stderr
    messages = run_python(python, tmp_path, "-c", "import pullpush; pullpush.Worker", expected_code=1).stderr
    assert "pullpush.Worker needs torch" in messages
