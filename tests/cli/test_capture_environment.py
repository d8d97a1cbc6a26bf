"""WRONG-107: controlling the script's random state changes neither round 0 nor whether a run resumes."""

import os
import sys

import pytest

from pullpush.storage.model_file import load_model
from tests.cli.commands import run_pullpush
from tests.cli.test_capture_trace import is_run_accepted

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
DRY_RUN_SCRIPT = """
import os, torch, pullpush
model = torch.nn.Sequential(torch.nn.Linear(4, 8), torch.nn.BatchNorm1d(8))
batch = torch.randn(16, 4, generator=torch.Generator().manual_seed(int(os.environ["JOB_ID"])))
model(batch)
optimizer = torch.optim.SGD(model.parameters(), 0.01)
with pullpush.Worker(model, optimizer) as worker:
    for inputs in worker.iterate([batch]):
        if worker.round.number == 3:
            raise pullpush.ConfigError("reached round 3")
        model(inputs).square().mean().backward()
        optimizer.step()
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
    assert (tmp_path / "run" / "initial.trace.json").exists()


@pytest.mark.parametrize("is_edited", [False, True])
def test_changed_unseeded_buffer_that_training_keeps_is_refused(tmp_path, is_edited):
    """WRONG-118"""
    buffer = 'model.register_buffer("frequencies", float(os.environ["SCALE"]) * torch.randn(8, 64))'
    script = DRY_RUN_SCRIPT.replace("model(batch)", buffer)
    (tmp_path / "train.py").write_text(script)
    assert is_run_accepted(tmp_path, JOB_ID="1", SCALE="1")
    (tmp_path / "train.py").write_text(script + "# edited" * is_edited)
    assert not is_run_accepted(tmp_path, JOB_ID="1", SCALE="10")
    assert is_run_accepted(tmp_path, JOB_ID="2", SCALE="1")


def test_unseeded_model_resumes_after_a_dry_run_on_another_batch(tmp_path):
    (tmp_path / "train.py").write_text(DRY_RUN_SCRIPT)
    assert is_run_accepted(tmp_path, JOB_ID="1")
    assert is_run_accepted(tmp_path, JOB_ID="2")
