"""Local SGD on torch.distributed's gloo backend."""

import torch

from benchmarks.peers.collectives import align_value_count, create_collective
from benchmarks.peers.reports import connect_store, wait_for_all_workers
from benchmarks.peers.workload import ModelCopy


def run_worker(options, workload, index):
    store = connect_store(options)
    model_copy = ModelCopy(options, workload, store, index)
    vector = torch.zeros(align_value_count(options, workload.parameter_count))
    collective = create_collective(options, index, len(vector))
    update = vector[: workload.parameter_count].numpy()
    wait_for_all_workers(options, store)
    for round_number in range(1, options.round_count + 1):
        model_copy.compute_update(round_number, update)
        collective.sum_in_place(vector)
        model_copy.finish_round(round_number, update, summand_count=options.workers)
    store.wait(["outcome"])
