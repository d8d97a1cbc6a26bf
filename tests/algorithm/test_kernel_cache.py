"""HANG-1: the state of Numba's cache never changes what a kernel computes, or whether it can be imported."""

import os
import subprocess
import sys

import pytest

HEADER = "from __future__ import annotations\nfrom pullpush.algorithm.kernels import compile_kernel\n"
CALLEE = HEADER + "@compile_kernel(inline=True)\ndef scale_value(value: int) -> int:\n    return {} * value\n"
CALLER = """from callee import scale_value
@compile_kernel()
def compute_value(value: int) -> int:
    return scale_value(value)
"""


def run_kernel(directory, prelude=""):
    """Returns the kernel's result for 1, and its number of cache hits."""
    script = f"{prelude}\nfrom caller import compute_value as f\nprint(f(1), sum(f.stats.cache_hits.values()))"
    environment = os.environ | {"NUMBA_CACHE_DIR": str(directory / "cache")}
    output = subprocess.check_output([sys.executable, "-B", "-c", script], cwd=directory, env=environment)
    return tuple(map(int, output.split()))


@pytest.fixture
def directory(tmp_path):
    (tmp_path / "callee.py").write_text(CALLEE.format(2))
    (tmp_path / "caller.py").write_text(HEADER + CALLER)
    return tmp_path


@pytest.mark.parametrize("pattern", ["*.nbi", "*.nbc"])
def test_emptied_cache_file_is_replaced(directory, pattern):
    assert run_kernel(directory) == (2, 0)
    (path,) = directory.rglob(pattern)
    path.write_bytes(b"")
    assert run_kernel(directory) == (2, 0)
    assert run_kernel(directory) == (2, 1)


def test_kernel_compiles_when_no_cache_file_can_be_written(directory):
    assert run_kernel(directory, "import resource; resource.setrlimit(resource.RLIMIT_FSIZE, (64, 64))") == (2, 0)


def test_changed_callee_in_another_file_is_compiled_again(directory):
    assert run_kernel(directory) == (2, 0)
    (directory / "callee.py").write_text(CALLEE.format(3))
    assert run_kernel(directory) == (3, 0)
