"""Each example changes at most five lines of its plain script, and reaches its accuracy on a local cluster."""

import difflib
import os
import re
import subprocess
import sys
from pathlib import Path

import pytest

from harness.audited_runs import create_config
from pullpush.auditor.self_test import check_replay
from tests.cli.commands import run_pullpush

EXAMPLES = Path(__file__).parents[2] / "examples" / "frameworks"
NAMES = sorted(path.stem.removeprefix("train_").removesuffix("_plain") for path in EXAMPLES.glob("*_plain.py"))
TORCHRUN = ["-m", "torch.distributed.run", "--standalone", "--local-addr=127.0.0.1", "--nproc-per-node=2"]


def read_code_lines(path):
    _, _, code = path.read_text().split('"""', 2)
    return [line for line in code.splitlines() if line]


def read_accuracy(output):
    return float(re.findall(r"test accuracy (\S+)", output)[-1])


@pytest.mark.parametrize("name", NAMES)
def test_example_changes_at_most_five_lines(name):
    plain_lines = read_code_lines(EXAMPLES / f"train_{name}_plain.py")
    changes = difflib.SequenceMatcher(None, plain_lines, read_code_lines(EXAMPLES / f"train_{name}.py")).get_opcodes()
    counts = [
        max(end - start, new_end - new_start) for kind, start, end, new_start, new_end in changes if kind != "equal"
    ]
    assert 1 <= sum(counts) <= 5
    assert not any("pullpush" in line for line in plain_lines)


@pytest.mark.parametrize("name", NAMES)
def test_example_reaches_the_accuracy_of_its_plain_script(tmp_path, name):
    search_path = [str(Path(__file__).with_name("site")), *filter(None, [os.environ.get("PYTHONPATH")])]
    variables = {"PYTHONPATH": os.pathsep.join(search_path), "TMPDIR": str(tmp_path), "CUDA_VISIBLE_DEVICES": ""}
    environment = os.environ | variables | {"GLOO_SOCKET_IFNAME": "lo", "OMP_NUM_THREADS": "1", "HF_HUB_OFFLINE": "1"}
    python = [sys.executable, *(TORCHRUN if name == "ddp" else [])]
    plain_command = [*python, EXAMPLES / f"train_{name}_plain.py"]
    plain_output = subprocess.check_output(plain_command, env=environment, cwd=tmp_path, text=True)

    # Together, two workers take the 2,000 steps of the plain script.
    options = ["--no-etcd", "--workers=2", "--rounds=16", "--local-steps=63", "--output-directory", tmp_path / "run"]
    run_pullpush("run", *options, "--", *python, EXAMPLES / f"train_{name}.py", env=environment, cwd=tmp_path)

    logs = [(tmp_path / "run" / "logs" / f"worker-{index}.log").read_text() for index in range(2)]
    assert not any("Traceback" in log for log in logs), logs
    accuracies = list(map(read_accuracy, logs))
    assert min(accuracies) > read_accuracy(plain_output) - 0.01 > 0.9
    assert name == "moving_average" or accuracies[0] == accuracies[1]


@pytest.mark.parametrize("name", ["lightning", "transformers"])
def test_trainer_can_be_audited_and_writes_no_checkpoint_in_a_replay(tmp_path, monkeypatch, name):
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    monkeypatch.setenv("HF_HUB_OFFLINE", "1")
    config = create_config(tmp_path / "run", local_steps=16, rounds=8)  # Each round is an epoch.
    check_replay(config, [sys.executable, str(EXAMPLES / f"train_{name}.py")])
    assert [*tmp_path.rglob("*.ckpt"), *tmp_path.rglob("checkpoint-*")] == []


def test_audited_trainer_goes_on_after_an_evaluation(tmp_path):
    """A replay skips the evaluation, which leaves the model in evaluation mode, so the self-test cannot show this."""
    options = ["--no-etcd", "--workers=1", "--auditors=1", "--rounds=8", "--local-steps=16"]
    environment = os.environ | {"TMPDIR": str(tmp_path), "OMP_NUM_THREADS": "1", "HF_HUB_OFFLINE": "1"}
    command = [sys.executable, EXAMPLES / "train_transformers.py"]
    run_pullpush("run", *options, "--output-directory", tmp_path / "run", "--", *command, env=environment, cwd=tmp_path)
    assert '"warning"' not in (tmp_path / "run" / "logs" / "auditor-0.log").read_text()
    assert read_accuracy((tmp_path / "run" / "logs" / "worker-0.log").read_text()) > 0.3
