"""Runs the snippets of the manual and the examples, and checks what they say about a live run."""

import gzip
import json
import os
import re
import subprocess
import sys
import urllib.request
from pathlib import Path

import numpy as np
import pytest
import torch
from prometheus_client.parser import text_string_to_metric_families

import pullpush
from harness.clusters import start_array_cluster
from harness.torch_training import run_workers
from pullpush.config import RunSettings
from pullpush.launcher.local.ports import PortReservations
from tests.cli.commands import run_pullpush, start_pullpush, wait_until
from tests.manual import ROOT, read_page, read_snippets


def run_shell_snippets(page, directory):
    environment = os.environ | {"PATH": f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}"}
    script = "".join(read_snippets(page, "bash"))
    return subprocess.check_output(["bash", "-ec", script], cwd=directory, env=environment, text=True)


def test_training_script_page(tmp_path):
    (script,) = read_snippets("training-script.md", "python")
    assert read_snippets("../README.md", "python")[0] in script
    (tmp_path / "train.py").write_text(
        script.replace("inputs.shape[1:]", "None") if torch.__version__ < "2.6" else script
    )
    assert "10 rounds" in run_shell_snippets("training-script.md", tmp_path)
    inputs = np.random.default_rng(0).normal(size=(1000, 8))
    with pullpush.Client(tmp_path / "trial" / "cluster.toml") as client:
        tensors = client.get_model()
    hidden = np.maximum(inputs @ tensors["0.weight"].T + tensors["0.bias"], 0)
    assert np.mean((hidden @ tensors["2.weight"].T + tensors["2.bias"]).argmax(1) == inputs.argmax(1)) > 0.85


def test_api_page(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    variables = {}
    tensors = {"weight": np.zeros((1, 4), np.float32)}
    with start_array_cluster(tmp_path, tensors, RunSettings(rounds=60, local_steps=5)):
        exec("".join(read_snippets("api.md", "python")), variables)
    np.testing.assert_allclose(variables["final_weight"], [[1, 2, 3, 4]], atol=0.05)
    assert (variables["record"].round, variables["evaluation"].round) == (60, 60)
    page = read_page("api.md")
    methods = [name for owner in (pullpush.Client, pullpush.Worker, pullpush.ArrayWorker) for name in vars(owner)]
    assert [name for name in pullpush.__all__ + methods if name[0] != "_" and f"`{name}" not in page] == []


def test_operations_page_on_a_paused_run(tmp_path):
    tensors = {"weight": np.zeros(4, np.float32)}

    def train_six_rounds(index):
        with pullpush.ArrayWorker(tensors, cluster.config.path, index=index) as worker:
            while worker.begin_round().number <= 6:
                worker.parameters += 1
                worker.finish_round(1, 1.0)

    def scrape_metrics():
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://127.0.0.1:{port}") as response:
            families = text_string_to_metric_families(response.read().decode())
        return {
            (sample.name, *sample.labels.values()): sample.value for family in families for sample in family.samples
        }

    run = RunSettings(rounds=10, local_steps=1, quorum=3)
    ports = PortReservations()
    with start_array_cluster(tmp_path, tensors, run, worker_count=4, site_count=2) as cluster:
        run_workers(train_six_rounds, 4)
        output = run_shell_snippets("operations.md", tmp_path)
        for expected in ("paused: 0 of 3 contributions", "6 of 10", "Verified rounds 0 to 6", "Exported round 2"):
            assert expected in output
        assert "fewer than the quorum of 3" in run_pullpush("revoke", tmp_path, 2, expected_code=2).stderr
        assert "no worker 4" in run_pullpush("revoke", tmp_path, 4, expected_code=2).stderr

        port = ports.allocate_port()
        with start_pullpush("metrics", tmp_path, "--port", port, stdout=subprocess.PIPE) as exporter:
            assert b"Serving" in exporter.stdout.readline()
            metrics = scrape_metrics()
            assert metrics["pullpush_state", "paused"] == metrics["pullpush_revoked_workers",] == 1
            assert metrics["pullpush_site_sent_bytes_total", "b"] > 0
            names = {key[0] for key in metrics} | {"pullpush_accuracy", "pullpush_remaining_seconds"}
            names |= {"pullpush_training_metric", "pullpush_site_training_metric", "pullpush_held_out_metric"}
            unaudited_page = re.sub(r"\| Audits \|.*", "", read_page("operations.md"))
            assert set(re.findall(r"pullpush_\w+", unaudited_page)) == names
            assert set(re.findall(r"pullpush_\w+", (ROOT / "examples" / "alerts.yml").read_text())) <= names

            for name in ("coordinator-0", "replica-0", "replica-1"):
                cluster.processes[name].kill()
            expected = {("pullpush_state", "no-leader"): 1, ("pullpush_server_up", "coordinator-0"): 0}
            expected |= {("pullpush_replica_healthy", f"replica-{index}"): index == 2 for index in range(3)}
            wait_until(lambda: expected.items() <= scrape_metrics().items())
            assert "Unreachable coordinator-0, replica-0, replica-1\n" in run_pullpush("status", tmp_path).stdout
            cluster.start()
            wait_until(lambda: scrape_metrics().get(("pullpush_round",)) == 6)
        ports.close()


@pytest.fixture
def image_directory(tmp_path):
    """Files in the format of Fashion-MNIST, in which the class is the position of a bright row."""
    generator = np.random.default_rng(0)
    for split, count in (("train", 1000), ("t10k", 200)):
        labels = generator.integers(10, size=count, dtype=np.uint8)
        images = generator.integers(64, size=(count, 28, 28), dtype=np.uint8)
        images[np.arange(count), 4 + 2 * labels] = 255
        (tmp_path / f"{split}-images-idx3-ubyte.gz").write_bytes(gzip.compress(bytes(16) + images.tobytes()))
        (tmp_path / f"{split}-labels-idx1-ubyte.gz").write_bytes(gzip.compress(bytes(8) + labels.tobytes()))
    return tmp_path


def test_example_trains_while_its_evaluator_follows(image_directory):
    directory = image_directory / "run"
    examples = ROOT / "examples"
    options = ["--workers=2", "--rounds=10", "--local-steps=20", "--no-etcd", "--output-directory", directory]
    with start_pullpush("run", *options, "--", sys.executable, examples / "fashion_mnist.py", image_directory) as run:
        wait_until((directory / "cluster.toml").exists)
        subprocess.check_call([sys.executable, examples / "evaluate_fashion_mnist.py", image_directory, directory])
        assert run.wait() == 0
    evaluations = [json.loads(line) for line in (directory / "evaluations.jsonl").read_text().split()]
    rounds = [evaluation["round"] for evaluation in evaluations]
    assert rounds == sorted(set(rounds))
    assert rounds[-1] == 10
    assert evaluations[-1]["accuracy"] > 0.9
    assert f"test accuracy {evaluations[-1]['accuracy']:.2%}" in "".join(map(Path.read_text, directory.glob("logs/*")))
