"""What a worker needs on CUDA, checked with CPU tensors that report a CUDA device."""

import json
import os
import subprocess
import sys

import numpy as np
import pytest
import torch
from torch import Tensor, nn
from torch.overrides import TorchFunctionMode

from harness.audited_runs import create_config
from pullpush import AdjustedLoss
from pullpush.launcher.topology import get_worker_environment
from pullpush.worker.torch.batch_norm_layers import RedirectedLayers
from pullpush.worker.torch.determinism import describe_environment
from pullpush.worker.torch.optimizer_state import OptimizerRollback


class SimulatedCuda(TorchFunctionMode):
    """`Tensor.to` returns a CPU copy that reports the requested device. The current device is cuda:0."""

    def __init__(self):
        super().__init__()
        self.used_devices = set()

    def __torch_function__(self, function, types, arguments=(), options=None):
        device = getattr(arguments[0], "simulated_device", None) if arguments else None
        if function is Tensor.to and str(arguments[1]).startswith("cuda"):
            result = arguments[0].clone()
            result.simulated_device = torch.device("cuda", torch.device(arguments[1]).index or 0)
            self.used_devices.add(str(result.simulated_device))
            return result
        if device and function == Tensor.device.__get__:
            return device
        if device and function is Tensor.cpu:
            return arguments[0].clone()
        if device and function is Tensor.__array__:
            raise TypeError(f"can't convert {device} device type tensor to numpy")
        return function(*arguments, **(options or {}))


def create_model(*devices):
    model = nn.ParameterList(torch.ones(2) for _ in devices)
    for parameter, device in zip(model, devices, strict=True):
        parameter.simulated_device = torch.device(device)
    return model


@pytest.mark.parametrize("devices", [["cuda:1", "cuda:1"], ["cuda:1", "cuda:2"]])
def test_imported_optimizer_state_is_on_its_parameters_device(devices):
    """A script may select its device by LOCAL_RANK without calling `torch.cuda.set_device`."""
    model = create_model(*devices)
    optimizer = torch.optim.Adam(model.parameters())
    rollback = OptimizerRollback(model, optimizer)
    sum(model).sum().backward()
    optimizer.step()
    state = rollback.export_state()
    structure = state["structure"].tobytes().replace(b'[2], [0], "cpu"', b'[2], [0], "cuda"')
    with SimulatedCuda() as cuda:
        rollback.import_state(state | {"structure": np.frombuffer(structure, np.uint8)})
        actual = [{name: str(value.device) for name, value in optimizer.state[part].items()} for part in model]
    assert actual == [{"step": "cpu", "exp_avg": device, "exp_avg_sq": device} for device in devices]
    assert cuda.used_devices == set(devices)


def test_batch_norm_call_indices_do_not_depend_on_earlier_rounds():
    """Each device has its own counter, so counters that kept growing would reorder the layers of a split model."""
    model = nn.Sequential(nn.BatchNorm1d(2), nn.BatchNorm1d(2))
    layers = RedirectedLayers(model)
    layers.redirect()
    for _ in range(2):
        layers.reset_call_order()
        model(torch.eye(2))
        assert layers.read_layer_values("call_index").tolist() == [1, 2]
    layers.close()


def test_adjusted_loss_takes_class_counts_on_a_device():
    counts, logits, labels = [torch.tensor([90, 10]), torch.ones(2)], torch.zeros(2, 2), torch.arange(2)
    with SimulatedCuda():
        criterion = AdjustedLoss(nn.CrossEntropyLoss(), *(tensor.to("cuda") for tensor in counts))
    assert criterion(logits, labels) == AdjustedLoss(nn.CrossEntropyLoss(), *counts)(logits, labels)


def test_worker_starts_with_the_cublas_workspace_of_a_replay(tmp_path, monkeypatch):
    """torch reads the variable at its first matrix product, which can precede the first round."""
    monkeypatch.delenv("CUBLAS_WORKSPACE_CONFIG", raising=False)
    assert get_worker_environment(create_config(tmp_path), 0, [0])["CUBLAS_WORKSPACE_CONFIG"] == ":4096:8"


def test_replay_environment_has_the_cublas_workspace_only_on_cuda(monkeypatch):
    monkeypatch.setenv("CUBLAS_WORKSPACE_CONFIG", ":16:8")
    monkeypatch.setattr(torch.cuda, "get_device_name", lambda device: "GPU")
    model = create_model("cuda:0")
    assert "CUBLAS_WORKSPACE_CONFIG" not in describe_environment(model)
    with SimulatedCuda():
        assert describe_environment(model)["CUBLAS_WORKSPACE_CONFIG"] == ":16:8"


def test_fork_server_imports_libraries_without_initializing_cuda(tmp_path):
    """Without this variable, `torch.cuda.is_available()` makes CUDA unusable in every later fork."""
    (tmp_path / "timm.py").write_text("import json, os\nprint(json.dumps(dict(os.environ)), flush=True)\n")
    script = (
        "import asyncio\n"
        "from pullpush.auditor.fork_server import ForkServer\n"
        "with ForkServer([]) as server:\n"
        "    asyncio.run(server.preload_modules(['timm'], {}))\n"
    )
    environment = {name: value for name, value in os.environ.items() if name != "PYTORCH_NVML_BASED_CUDA_CHECK"}
    output = subprocess.check_output([sys.executable, "-c", script], cwd=tmp_path, env=environment)
    assert json.loads(output)["PYTORCH_NVML_BASED_CUDA_CHECK"] == "1"
