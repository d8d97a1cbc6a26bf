import json
import subprocess
import sys
from pathlib import Path

from tests.faults.history import Observed, Recorder


def run_benchmark(*arguments):
    command = [sys.executable, "-m", "benchmarks.training_run", *map(str, arguments)]
    return subprocess.run(command, cwd=Path(__file__).parents[1], capture_output=True, text=True)


def test_model_learns_under_attack_and_check_detects_a_fork(tmp_path):
    options = "--workers 10 --sites 2 --rounds 4 --local-steps 50 --parameters 20000 --attack shift-constant"
    result = run_benchmark("local", "--directory", tmp_path, *options.split(), "--strength", 30)
    assert result.returncode == 0, result.stderr
    lines = [line.split(" ", 1) for line in result.stdout.splitlines() if not line.startswith("round ")]
    figures = {name: json.loads(value) for name, value in lines}
    assert figures["rounds"] == 4
    assert figures["accuracy"] > 12  # Guessing gives 5.
    assert figures["worst_class_accuracy"] <= figures["worst_site_accuracy"] <= figures["accuracy"]
    assert figures["attacker_trust"] < 0.7 < figures["honest_trust"]
    assert 0 < figures["utilization"] < 1
    assert (figures["recorded_processes"], figures["order_violations"]) == (11, 0)

    recorder = Recorder(tmp_path / "history", "worker-0")
    recorder.record(Observed(source="worker", round=4, model_hash="0" * 64, parent_hash=""))
    recorder.close()
    result = run_benchmark("check", "--directory", tmp_path)
    assert result.returncode == 1
    assert "round 4 has 2 models" in result.stderr

    result = run_benchmark("workers", "--directory", tmp_path, "--host", "absent")
    assert result.returncode == 1
    assert "has no workers on --host absent" in result.stderr
