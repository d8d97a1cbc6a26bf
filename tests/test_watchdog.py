"""TEST-1: pytest ends by itself, with a stack and a non-zero exit code, wherever it hangs."""

import subprocess
import sys
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[1]
PRELUDE = """
import threading
from concurrent.futures import ThreadPoolExecutor
import pytest

def block_forever():
    threading.Event().wait()
"""
HANGING_MODULES = {
    "collection": "block_forever()",
    "teardown-after-failure": """
@pytest.fixture
def cluster():
    yield
    block_forever()

def test_case(cluster):
    assert False
""",
    "join-after-timeout": """
def test_case():
    with ThreadPoolExecutor() as executor:
        executor.submit(block_forever).result()
""",
    "exit": """
def test_case():
    threading.Thread(target=block_forever, daemon=False).start()
""",
}


@pytest.mark.parametrize(
    ("phase", "process_count"),
    [*((phase, 0) for phase in HANGING_MODULES), ("teardown-after-failure", 2), ("join-after-timeout", 2)],
)
def test_hang_ends_with_a_stack(tmp_path, phase, process_count):
    module_path = tmp_path / "test_hang.py"
    module_path.write_text(PRELUDE + HANGING_MODULES[phase])
    options = ["-c", "/dev/null", f"--rootdir={tmp_path}", f"--confcutdir={tmp_path}", "-p", "harness.watchdog"]
    options += ["--timeout=5", f"--basetemp={tmp_path / 'temporary'}", "-n", str(process_count), "--dist=worksteal"]
    if phase in ("collection", "exit"):
        options += ["-o", "watchdog_timeout=8"]
    result = subprocess.run(
        [sys.executable, "-m", "pytest", *options, module_path], cwd=ROOT, capture_output=True, text=True, timeout=180
    )
    assert result.returncode == 1
    assert "in block_forever" in result.stderr


def test_suite_loads_the_watchdog(pytestconfig):
    assert pytestconfig.pluginmanager.has_plugin("harness.watchdog")
