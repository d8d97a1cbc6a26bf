"""The data order through `Worker`, against real servers."""

import itertools

import msgspec
import pytest
import torch
from torch import nn
from torch.utils.data import DataLoader

from harness.torch_training import PLAIN_AVERAGE, read_records, start_cluster
from pullpush import Client, Worker
from pullpush.algorithm.settings import AlgorithmSettings
from pullpush.errors import ConfigError


def read_batches(cluster, loader, *, stop_round=None, call_length=None):
    """Returns each batch with its round and a random number of its step. Each call of `iterate` takes `call_length`."""
    model = nn.Linear(1, 1)
    optimizer = torch.optim.SGD(model.parameters())
    batches = []
    with Worker(model, optimizer, cluster.config.path, index=0) as worker:
        while not batches or worker.round:
            for batch in itertools.islice(worker.iterate(loader), call_length):
                if worker.round.number == stop_round:
                    return batches
                batches.append((worker.round.number, batch.tolist(), torch.rand(()).item()))
                optimizer.step()
    return batches


def start_run(directory, **run_settings):
    return start_cluster(directory, nn.Linear(1, 1), rounds=6, local_steps=4, algorithm=PLAIN_AVERAGE, **run_settings)


def test_restarts_and_repeated_calls_do_not_change_the_batches_but_the_seed_does(tmp_path):
    """WRONG-22"""
    loader = DataLoader(range(100), 10, shuffle=True)
    with start_run(tmp_path / "continuous", seed=7) as cluster:
        expected = read_batches(cluster, loader)
    with start_run(tmp_path / "restarted", seed=7) as cluster:
        batches = read_batches(cluster, loader, stop_round=3) + read_batches(cluster, loader, call_length=3)
    assert batches == expected
    assert len({tuple(batch) for _, batch, _ in batches}) == 24
    with start_run(tmp_path / "default") as cluster:
        assert read_batches(cluster, loader, stop_round=2) != expected[:4]


def test_restart_after_a_calibration_round_continues_at_the_next_batch(tmp_path):
    """That round takes fewer than `local_steps` steps."""
    model = nn.BatchNorm1d(1)
    model.running_var += 0.01
    inputs = torch.randn(256, 1, generator=torch.Generator().manual_seed(0))
    offsets = []
    with start_cluster(tmp_path, model, rounds=3, local_steps=20, algorithm=AlgorithmSettings()) as cluster:
        for stop_round in (3, None):
            optimizer = torch.optim.SGD(model.parameters())
            with Worker(model, optimizer, cluster.config.path, index=0) as worker:
                for offset in worker.iterate(range(100)):
                    if worker.round.number == stop_round:
                        break
                    offsets.append(offset)
                    model(inputs).sum().backward()
                    optimizer.step()
        assert read_records(cluster)[0].commit.rebased_layers
    assert offsets == list(range(60))


def test_bare_stream_and_changed_seed_are_refused_before_round_1(tmp_path):
    with start_run(tmp_path, seed=7) as cluster, Client(cluster.config.path) as client:
        with pytest.raises(ConfigError, match="allow_repeats=True"):
            read_batches(cluster, iter(torch.arange(100).split(10)))
        document = cluster.config.document
        edited = msgspec.structs.replace(document, run=msgspec.structs.replace(document.run, seed=0))
        edited.save(cluster.config.path)
        with pytest.raises(ConfigError, match=r"run\.seed = 0, but the run started with 7"):
            read_batches(cluster, [torch.zeros(1)])
        assert (client.get_head().round, client.get_manifest().seed) == (0, 7)
