"""HANG-109: threads that first run a scripted BatchNorm model together define its operator once."""

import subprocess
import sys

SCRIPT = """
import time
from concurrent.futures import ThreadPoolExecutor
import torch
from pullpush.worker.torch.batch_norm_calls import redirect_calls

def run_model(model):
    with redirect_calls(model, {model: lambda inputs, *_: inputs + 1}):
        return model(torch.zeros(3, 2)).mean().item()

models = [torch.jit.script(torch.nn.BatchNorm1d(2)) for _ in range(2)]
define = torch.library.Library.define
torch.library.Library.define = lambda *arguments: time.sleep(2) or define(*arguments)
print(list(ThreadPoolExecutor(2).map(run_model, models)))
"""


def test_two_threads_run_their_first_scripted_forward_pass_together():
    result = subprocess.run([sys.executable, "-c", SCRIPT], capture_output=True, text=True)
    assert result.stdout == "[1.0, 1.0]\n", result.stderr
