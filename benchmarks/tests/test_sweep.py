import json
import subprocess
import sys
from pathlib import Path

from benchmarks.sweep import read_results


def test_stored_run_is_reused_only_by_the_source_that_produced_it(tmp_path):
    path = tmp_path / "results.jsonl"

    def run_suite():
        sizes = [f"--set={name}=4" for name in ("worker_count", "round_count", "local_steps")]
        command = [sys.executable, "-m", "benchmarks.accuracy", "custom", *sizes, "--seeds=0", f"--results={path}"]
        return subprocess.check_output(command, cwd=Path(__file__).parents[2], text=True)

    run_suite()
    (result,) = read_results(path)
    path.write_text(json.dumps(result | {"accuracy": 123.45}) + "\n")
    assert "123.45" in run_suite()

    path.write_text(json.dumps(result | {"accuracy": 123.45, "source_hash": "earlier"}) + "\n")
    assert "123.45" not in run_suite()
    assert read_results(path)[-1]["accuracy"] == result["accuracy"]
