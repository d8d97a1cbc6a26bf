"""`run` and `init` go on with an existing run only if the script still gives its round 0, or with --resume."""

import os
import subprocess
import sys

import numpy as np
import pytest

from pullpush.storage.model_file import load_model
from tests.cli.commands import run_pullpush

SCRIPT = """
import ctypes, os
import numpy as np
import pullpush

with open("starts", "a") as file:
    file.write("capture\\n" if "PULLPUSH_INITIAL_MODEL_OUTPUT" in os.environ else "")
exec(os.environ.get("PRELUDE", ""))
weight = np.asarray(eval(os.environ["WEIGHT"]), "f")
with pullpush.ArrayWorker({"bias": np.zeros(2, "f"), "weight": weight}) as worker:
    while current := worker.begin_round():
        if current.number == int(os.environ["FAILING_ROUND"]):
            raise pullpush.ConfigError(f"stopped in round {current.number}")
        worker.tensors["weight"][...] += 0.001
        worker.finish_round(1, 1.0)
"""
COMMAND = [sys.executable, "-c", SCRIPT]
RUN = ["run", "--workers", 1, "--rounds", 3, "--local-steps", 1, "--no-etcd", "--output-directory", "run"]
INIT = ["init", "run", "--servers", "a=127.0.0.1", "--workers", "a=gpu-1", "--rounds", 3]
REFUSAL = "differs from round 0 of the run in"
WEIGHT = "np.linspace(0, 1, 100)"
NATIVE_READ = "np.load(open(ctypes.CDLL(None).open(b'head.npy', 0), 'rb'))"


@pytest.fixture
def launch(tmp_path):
    def run_command(arguments, weight=WEIGHT, *, failing_round=0, expected_code=0, prelude=""):
        environment = os.environ | {"WEIGHT": weight, "FAILING_ROUND": str(failing_round), "PRELUDE": prelude}
        options = {"cwd": tmp_path, "env": environment, "expected_code": expected_code, "timeout": 180}
        return run_pullpush(*arguments, "--", *COMMAND, **options).stderr

    return run_command


def test_any_other_initial_values_are_refused_and_equal_ones_resume(tmp_path, launch):
    """WRONG-3 and WRONG-76"""
    np.save(tmp_path / "head.npy", eval(WEIGHT))
    launch(RUN, NATIVE_READ, failing_round=3, expected_code=2)
    np.save(tmp_path / "head.npy", eval(WEIGHT) + 0.004)  # A newer file, with values near a commit.
    for weight in (NATIVE_READ, f"{WEIGHT} * 1.000001", "np.random.rand(100)", "np.zeros(7)"):
        output = launch(RUN, weight, expected_code=2)
        assert REFUSAL in output and "first in 'weight'" in output and "--resume" in output
    assert "stopped in round 3" in (tmp_path / "run" / "failure.txt").read_text()
    (tmp_path / "run" / "initial.safetensors").unlink()
    assert REFUSAL in launch(RUN, NATIVE_READ, expected_code=2)
    (tmp_path / "starts").unlink()
    assert "after round 2" in launch(RUN)
    assert (tmp_path / "starts").read_text() == "capture\n"


def test_resume_starts_a_new_run_and_ignores_the_script_for_an_existing_one(tmp_path, launch):
    """HANG-93"""
    weight = "np.random.RandomState().normal(0, 0.02, (1, 128))"
    assert "stopped in round 2" in launch([*RUN, "--resume"], weight, failing_round=2, expected_code=2)
    assert "after round 1" in launch([*RUN, "--resume"], weight)
    assert (tmp_path / "starts").read_text() == "capture\n"
    initial, final = (load_model(tmp_path / "run" / f"{name}.safetensors")[0] for name in ("initial", "model"))
    assert np.ptp(final["weight"] - initial["weight"]) < 1e-3


def test_finished_run_is_not_passed_off_as_a_run_from_other_weights(tmp_path, launch):
    launch(RUN)
    (tmp_path / "run" / "model.safetensors").unlink()
    assert REFUSAL in launch(RUN, f"2 * {WEIGHT}", expected_code=2)
    assert not (tmp_path / "run" / "model.safetensors").exists()
    assert "finished earlier" in launch(RUN)
    assert "finished earlier" in launch([*RUN, "--resume"], f"2 * {WEIGHT}")


@pytest.mark.parametrize("statement", ["raise OSError('no data')", "import time; time.sleep(3600)"])
def test_resume_needs_no_first_worker(tmp_path, launch, statement):
    """HANG-92"""
    arguments = ["run", "--workers", 2, "--quorum", 1, *RUN[3:]]
    prelude = f"if os.environ['RANK'] == '0': {statement}"
    launch(arguments, failing_round=2, expected_code=2)
    script = "import runpy, pullpush.launcher.initial_model as module; module._NOTICE_SECONDS = 0.2\n"
    script += "runpy.run_module('pullpush.cli', run_name='__main__')"
    command = [sys.executable, "-c", script, *map(str, arguments), "--", *COMMAND]
    options = {"cwd": tmp_path, "env": os.environ | {"PRELUDE": prelude}, "stderr": subprocess.PIPE, "text": True}
    with subprocess.Popen(command, **options) as launcher:
        assert any("--resume" in line for line in launcher.stderr)
        launcher.terminate()
    assert "stopped in round 3" in launch([*arguments, "--resume"], prelude=prelude, failing_round=3, expected_code=2)


def test_init_compares_the_model_before_it_changes_anything(tmp_path, launch):
    def read_files():
        return {
            path: path.read_bytes()
            for path in (tmp_path / "run").rglob("*")
            if path.is_file() and path.suffix != ".log"
        }

    launch(INIT)
    files = read_files()
    output = launch(INIT, f"2 * {WEIGHT}", expected_code=2)
    assert REFUSAL in output and "--resume" in output
    assert "--resume" in launch(INIT, "1 / 0", expected_code=2)
    assert read_files() == files
    launch(INIT)
    launch([*INIT, "--resume"], "1 / 0")
    initial_path = tmp_path / "run" / "initial.safetensors"
    assert initial_path.read_bytes() == files[initial_path]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="HANG-92: the comparison with round 0 waits for worker 0")
def test_quorum_resumes_by_itself_while_the_first_worker_blocks(tmp_path, launch):
    arguments = ["run", "--workers", 2, "--quorum", 1, *RUN[3:]]
    launch(arguments, failing_round=2, expected_code=2)
    script = "import runpy, pullpush.launcher.initial_model as module; module._NOTICE_SECONDS = 0.2\n"
    script += "runpy.run_module('pullpush.cli', run_name='__main__')"
    prelude = "if os.environ['RANK'] == '0': import time; time.sleep(3600)"
    environment = os.environ | {"PRELUDE": prelude, "WEIGHT": WEIGHT, "FAILING_ROUND": "0"}
    command = [sys.executable, "-c", script, *map(str, arguments), "--", *COMMAND]
    with subprocess.Popen(command, cwd=tmp_path, env=environment, stderr=subprocess.PIPE, text=True) as launcher:
        line = next(line for line in launcher.stderr if "Waiting for worker 0" in line or "Resuming the run" in line)
        launcher.terminate()
    assert "Resuming the run" in line
