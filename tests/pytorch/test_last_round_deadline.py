"""The deadline of the last round allows for the search for copies of the model, with which that round begins."""

import itertools
from types import SimpleNamespace

import torch

import pullpush
from harness.torch_training import read_records, start_cluster
from pullpush.worker.torch import moving_averages

SEARCH_SECONDS = 1000.0


def test_only_the_last_deadline_includes_the_search(tmp_path, monkeypatch):
    monkeypatch.setattr(moving_averages, "time", SimpleNamespace(monotonic=itertools.count(0, SEARCH_SECONDS).__next__))
    model = torch.nn.Linear(2, 1)
    optimizer = torch.optim.SGD(model.parameters(), lr=0.01)
    with start_cluster(tmp_path, model, rounds=3, local_steps=2) as cluster:
        with pullpush.Worker(model, optimizer, cluster.config.path, index=0) as worker:
            for batch in worker.iterate([torch.ones(4, 2)]):
                optimizer.zero_grad()
                model(batch).square().mean().backward()
                optimizer.step()
        first, second, _ = read_records(cluster)
    assert first.next_deadline_seconds < SEARCH_SECONDS < second.next_deadline_seconds
