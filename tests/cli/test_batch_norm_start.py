"""`--batch-norm-start` of `run` and `init`."""

import sys

import numpy as np
import pytest
from safetensors.numpy import load_file

from pullpush import save_model
from pullpush.config import Config
from tests.cli.commands import run_pullpush

SCRIPT = """
import pullpush, torch
model = torch.nn.BatchNorm1d(4)
model.running_var.fill_(2)
optimizer = torch.optim.SGD(model.parameters(), 1e-6)
with pullpush.Worker(model, optimizer) as worker:
    for inputs in worker.iterate([10 * torch.randn(1000, 4)]):
        optimizer.zero_grad()
        model(inputs).square().mean().backward()
        optimizer.step()
"""


def test_run_refuses_buffers_that_do_not_fit_unless_they_are_reset(tmp_path):
    options = "--workers=1", "--rounds=2", "--local-steps=10", "--no-etcd"
    command = "--", sys.executable, "-c", SCRIPT
    refused = run_pullpush("run", *options, *command, cwd=tmp_path, expected_code=4)
    assert "`--batch-norm-start reset`" in " ".join(refused.stderr.split())
    assert not list(tmp_path.glob("runs/*/model.safetensors"))
    run_pullpush("run", *options, "--batch-norm-start=reset", *command, cwd=tmp_path)
    (path,) = tmp_path.glob("runs/*/model.safetensors")
    assert load_file(path)["running_var"] == pytest.approx(100, rel=0.2)
    assert load_file(path)["weight"] == pytest.approx(1, abs=0.01)


def test_init_writes_the_option_and_no_template_passes_it_on(tmp_path):
    save_model(tmp_path / "model.safetensors", {"weight": np.zeros(4, np.float32)})
    model = "--initial-model", tmp_path / "model.safetensors"
    first, second = (tmp_path / name / "cluster.toml" for name in ("first", "second"))
    hosts = "--servers=a=127.0.0.2", "--workers=a=127.0.0.3"
    run_pullpush("init", first, *hosts, "--rounds=1", "--batch-norm-start=reset", *model)
    run_pullpush("init", second, "--template", first, *model)
    assert [Config.load(path).run.batch_norm_start for path in (first, second)] == ["reset", None]
