"""Each example differs from its plain script in ten lines at most, and reaches its accuracy on a local cluster."""

import difflib
import importlib.util
import os
import re
import subprocess
import sys
from pathlib import Path

import pytest

from tests.cli.commands import run_pullpush

EXAMPLES = Path(__file__).parents[2] / "examples" / "frameworks"
NAMES = sorted(path.stem.removeprefix("train_").removesuffix("_plain") for path in EXAMPLES.glob("*_plain.py"))
FRAMEWORKS = ("accelerate", "lightning", "timm", "transformers")
TORCHRUN = ["-m", "torch.distributed.run", "--standalone", "--local-addr=127.0.0.1", "--nproc-per-node=2"]


def read_code_lines(path):
    _, _, code = path.read_text().split('"""', 2)
    return [line for line in code.splitlines() if line]


def read_accuracy(output):
    return float(re.findall(r"test accuracy (\S+)", output)[-1])


@pytest.mark.parametrize("name", NAMES)
def test_example_changes_at_most_ten_lines(name):
    plain_lines = read_code_lines(EXAMPLES / f"train_{name}_plain.py")
    changes = difflib.SequenceMatcher(None, plain_lines, read_code_lines(EXAMPLES / f"train_{name}.py")).get_opcodes()
    counts = [
        max(end - start, new_end - new_start) for kind, start, end, new_start, new_end in changes if kind != "equal"
    ]
    assert 1 <= sum(counts) <= 10
    assert not any("pullpush" in line for line in plain_lines)


@pytest.mark.parametrize("name", NAMES)
def test_example_reaches_the_accuracy_of_its_plain_script(tmp_path, name):
    if name in FRAMEWORKS and not importlib.util.find_spec(name):
        pytest.skip(f"{name} is not installed; `make test` installs it")
    search_path = [str(Path(__file__).with_name("site")), *filter(None, [os.environ.get("PYTHONPATH")])]
    variables = {"PYTHONPATH": os.pathsep.join(search_path), "TMPDIR": str(tmp_path), "CUDA_VISIBLE_DEVICES": ""}
    environment = os.environ | variables | {"GLOO_SOCKET_IFNAME": "lo", "OMP_NUM_THREADS": "1"}
    script = EXAMPLES / f"train_{name}.py"
    python = [sys.executable, *(TORCHRUN if "torchrun --standalone" in script.read_text() else [])]
    plain_command = [*python, EXAMPLES / f"train_{name}_plain.py"]
    plain_output = subprocess.check_output(plain_command, env=environment, cwd=tmp_path, text=True)

    # Two workers take the 2,000 steps of the plain script together, and no deadline shortens a round.
    options = ["--no-etcd", "--workers=2", "--rounds=20", "--local-steps=50", "--set=run.min_local_steps=50"]
    run_directory = tmp_path / "run"
    run_pullpush(
        "run", *options, "--output-directory", run_directory, "--", *python, script, env=environment, cwd=tmp_path
    )

    logs = [(run_directory / "logs" / f"worker-{index}.log").read_text() for index in range(2)]
    assert not any("Traceback" in log for log in logs), logs
    assert read_accuracy(logs[0]) == read_accuracy(logs[1]) > read_accuracy(plain_output) - 0.01 > 0.9
