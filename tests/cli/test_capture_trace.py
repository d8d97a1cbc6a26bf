"""A resumption distinguishes another seed from other initial values by controlling the script's generators."""

import os
import subprocess
import sys

import numpy as np
import pytest

from pullpush.launcher.capture_trace import CaptureSettings, CaptureTrace
from pullpush.storage.model_file import load_model
from tests.cli.commands import run_pullpush
from tests.cli.test_resampled_head import train_multi_label_head
from tests.cli.test_run_identity import RUN_ARGUMENTS

TRAINING_SCRIPT = """
import os
import numpy as np
import pullpush

job_id, scale = int(os.environ.get("JOB_ID", 0)), float(os.environ.get("SCALE", 1))
with pullpush.ArrayWorker({{"weight": np.asarray({expression}, "f")}}) as worker:
    while current := worker.begin_round():
        if current.number == 3:
            raise pullpush.ConfigError("reached round 3")
        worker.tensors["weight"][...] += 0.001
        worker.finish_round(1, 1.0)
"""
TORCH_SCRIPT = """
import os
import safetensors.torch
import torch
import pullpush

tensors = {"unseeded": torch.randn(4)}
torch.manual_seed(int(os.environ["JOB_ID"]))
tensors["seeded"] = torch.randn(4)
torch.manual_seed(0)
torch.save(torch.arange(5.0), "weights.pt")
safetensors.torch.save_file({"mapped": -torch.arange(6.0)}, "weights.safetensors")
tensors |= {"pickled": torch.load("weights.pt")} | safetensors.torch.load_file("weights.safetensors")
pullpush.ArrayWorker({name: tensor.numpy() for name, tensor in tensors.items()})
"""
CHILD_PROCESS_SCRIPT = """
import os, subprocess, sys
import numpy.random, sitecustomize

assert sitecustomize.IS_ORIGINAL
statement = "import numpy; print(numpy.random.default_rng().random(), flush=True)"
for _ in range(2):
    subprocess.run([sys.executable, "-c", statement])
    if not os.fork():
        exec(statement)
        os._exit(0)
    os.wait()
"""


def start_run(directory, expression):
    (directory / "train.py").write_text(TRAINING_SCRIPT.format(expression=expression))
    assert is_run_accepted(directory)


def is_run_accepted(directory, **variables):
    output = run_pullpush(*RUN_ARGUMENTS, cwd=directory, env=os.environ | variables, expected_code=2).stderr
    assert ("reached round 3" in output) != ("other initial values" in output), output
    return "reached round 3" in output


@pytest.mark.parametrize("generator", ["np.random", "np.random.default_rng()", "np.random.default_rng(0)"])
def test_changed_setting_of_a_random_initializer_is_refused(tmp_path, generator):
    start_run(tmp_path, f"{generator}.normal(0, scale, 8)")
    assert not is_run_accepted(tmp_path, SCALE="2")
    assert is_run_accepted(tmp_path)


def test_data_cache_of_the_first_start_is_no_new_file(tmp_path):
    cache = "np.load('cache.npy') if os.path.exists('cache.npy') else np.save('cache.npy', np.ones(2000))"
    weight = "np.random.RandomState(job_id).normal(size=(40, 25))"
    (tmp_path / "kernel.nbi").write_bytes(bytes(2000))
    start_run(tmp_path, f"({cache}, open('kernel.nbi').read(), {weight})[-1]")
    (tmp_path / "kernel.nbi").touch()
    assert is_run_accepted(tmp_path, JOB_ID="1")


def test_edit_that_reorders_unseeded_draws_resumes_unless_the_distribution_changes(tmp_path):
    weight, data = "np.random.rand(40, 25)", "np.random.rand(100)"
    start_run(tmp_path, f"({weight}, {data})[0]")
    (tmp_path / "train.py").write_text(TRAINING_SCRIPT.format(expression=f"({data}, 2 * {weight})[1]"))
    assert not is_run_accepted(tmp_path)
    (tmp_path / "train.py").write_text(TRAINING_SCRIPT.format(expression=f"({data}, {weight})[1]"))
    assert is_run_accepted(tmp_path)


OWN_GENERATOR = pytest.mark.xfail(strict=True, reason="HANG-93: the seed of a RandomState object is not controlled")


@pytest.mark.parametrize("generator", ["default_rng", pytest.param("RandomState", marks=OWN_GENERATOR)])
def test_single_row_with_a_normal_initializer_resumes_with_another_seed(tmp_path, generator):
    start_run(tmp_path, f"np.random.{generator}(job_id).normal(0, 0.02, (1, 128))")
    assert is_run_accepted(tmp_path, JOB_ID="1")
    next(tmp_path.glob("runs/*/initial.trace.json")).unlink()  # Earlier releases wrote none.
    assert is_run_accepted(tmp_path, JOB_ID="2")


def test_replaced_multi_label_head_is_refused_and_no_file_keeps_a_substituted_seed(tmp_path):
    np.save(tmp_path / "head.npy", train_multi_label_head(0, 0.2)["weight"])
    start_run(tmp_path, "np.save('split', np.random.default_rng(job_id).permutation(20)) or np.load('head.npy')")
    np.save(tmp_path / "head.npy", train_multi_label_head(1, 0.2)["weight"])
    assert not is_run_accepted(tmp_path, JOB_ID="1")
    np.testing.assert_array_equal(np.load(tmp_path / "split.npy"), np.random.default_rng(1).permutation(20))


UNSEEN_FILE = pytest.mark.xfail(strict=True, reason="WRONG-76: native code opens a file without an audit event")
NATIVE_OPEN = "open(__import__('ctypes').CDLL(None).open(b'head.npy', 0), 'rb')"


@pytest.mark.parametrize("file", ["'head.npy'", pytest.param(NATIVE_OPEN, marks=UNSEEN_FILE)], ids=["python", "native"])
def test_replaced_weights_that_look_like_a_sample_are_refused_in_another_dtype(tmp_path, file):
    np.save(tmp_path / "head.npy", np.random.default_rng(0).standard_normal((14, 128)))
    start_run(tmp_path, f"np.load({file})")
    np.save(tmp_path / "head.npy", np.random.default_rng(1).standard_normal((14, 128)))
    assert not is_run_accepted(tmp_path)


NEWER_FILE = pytest.mark.xfail(strict=True, reason="WRONG-3: a newer file near a commit may be a copied checkpoint")


@pytest.mark.parametrize("is_newer", [False, pytest.param(True, marks=NEWER_FILE)])
def test_other_weights_close_to_a_commit_are_refused(tmp_path, is_newer):
    weights = np.linspace(0, 1, 100, dtype="f")
    np.save(tmp_path / "0.npy", weights)
    np.save(tmp_path / "1.npy", weights + 0.004)
    start_run(tmp_path, "np.load(f'{job_id}.npy')")
    if is_newer:
        (tmp_path / "1.npy").touch()
    assert not is_run_accepted(tmp_path, JOB_ID="1")


def test_hooks_control_torch_and_find_its_weight_files(tmp_path):
    def capture_model(settings, job_id):
        path = tmp_path / "model.safetensors"
        variables = settings.get_environment(path) | {"PULLPUSH_INITIAL_MODEL_OUTPUT": str(path), "JOB_ID": job_id}
        subprocess.run([sys.executable, "-c", TORCH_SCRIPT], cwd=tmp_path, env=os.environ | variables, check=True)
        return load_model(path)[0], CaptureTrace.load(path)

    first, first_trace = capture_model(CaptureSettings(1), "5")
    np.testing.assert_equal(capture_model(CaptureSettings(1, seed_offset=2), "3")[0], first)
    assert capture_model(CaptureSettings(1), "5")[1].random_state_hash == first_trace.random_state_hash
    assert capture_model(CaptureSettings(1), "3")[1].random_state_hash != first_trace.random_state_hash
    third, trace = capture_model(CaptureSettings(2), "3")
    assert {name for name in first if np.array_equal(first[name], third[name])} == {"mapped", "pickled"}
    assert {name for name in third if trace.find_modification_time(third[name], 2**20)} == {"mapped", "pickled"}


def test_hooks_keep_the_original_sitecustomize_and_independent_child_processes(tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text("IS_ORIGINAL = True")
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))
    environment = os.environ | CaptureSettings().get_environment(tmp_path / "model.safetensors")
    output = subprocess.check_output([sys.executable, "-c", CHILD_PROCESS_SCRIPT], env=environment)
    assert len(set(output.split())) == 4
