"""WRONG-107: the start that gives round 0 has the same environment as a worker."""

import os
import sys

import pytest

from pullpush.storage.model_file import load_model
from tests.cli.commands import run_pullpush

WRAPPER = 'export PYTHONHASHSEED=${PYTHONHASHSEED:-7} PYTHONPATH=${PYTHONPATH:-src}; exec "$0" train.py'
PYTHON_WRAPPER = """
import os, subprocess, sys
os.environ.setdefault("PYTHONPATH", "src")
sys.exit(subprocess.call([sys.executable, "train.py"]))
"""
ARRAY_SCRIPT = """
import os, numpy, pullpush
with pullpush.ArrayWorker({"weight": numpy.full(3, int(os.environ["PYTHONHASHSEED"]), "f")}) as worker:
    while worker.begin_round():
        worker.finish_round(1, 1.0)
"""


def run_wrapper(directory, script, command=("sh", "-c", WRAPPER, sys.executable)):
    (directory / "train.py").write_text(script)
    environment = {name: value for name, value in os.environ.items() if name not in ("PYTHONHASHSEED", "PYTHONPATH")}
    options = ["--workers", 1, "--rounds", 1, "--local-steps", 1, "--no-etcd", "--output-directory", "run"]
    run_pullpush("run", *options, "--", *command, cwd=directory, env=environment)
    return load_model(directory / "run/model.safetensors")[0]["weight"][0]


def test_default_hash_seed_of_a_wrapper_applies_to_round_zero(tmp_path):
    assert run_wrapper(tmp_path, ARRAY_SCRIPT) == 7


def test_default_python_path_of_a_wrapper_applies_to_round_zero(tmp_path):
    (tmp_path / "src").mkdir()
    (tmp_path / "src/project.py").touch()
    assert run_wrapper(tmp_path, "import project" + ARRAY_SCRIPT) == 7


@pytest.mark.parametrize(
    "command", [("sh", "-c", WRAPPER, sys.executable), (sys.executable, "-c", PYTHON_WRAPPER)], ids=["sh", "python"]
)
def test_default_python_path_of_a_wrapper_shadows_an_installed_module_in_round_zero(tmp_path, command):
    for name, value in (("src", 7), ("installed", 1)):
        (tmp_path / name).mkdir()
        (tmp_path / name / "project.py").write_text(f"VALUE = {value}")
    script = "import sys; sys.path.append('installed'); import project" + ARRAY_SCRIPT
    assert run_wrapper(tmp_path, script.replace('os.environ["PYTHONHASHSEED"]', "project.VALUE"), command) == 7
