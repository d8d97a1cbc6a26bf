"""One rank of a worker with BatchNorm, for test_ranks.py. Usage: rank_script.py OUTPUT_DIRECTORY SCENARIO."""

import os
import sys
import time
from datetime import timedelta
from pathlib import Path

import torch
from torch import distributed, nn
from torch.distributed.nn import all_gather

import pullpush
from harness.torch_training import create_batches, create_classifier, take_step
from pullpush.worker.torch import ranks


def normalize_joined_batch(inputs, gain, bias, mean, variance, epsilon, rate, group, rank_count):
    joined = torch.cat(all_gather(inputs, group))
    return nn.functional.batch_norm(joined, mean, variance, gain, bias, True, rate, epsilon).chunk(rank_count)[rank]


output_directory = Path(sys.argv[1])
scenario = sys.argv[2]
distributed.init_process_group("gloo", os.environ.get("STORE_URL"), rank=int(os.environ["RANK"]), world_size=2)
rank = distributed.get_rank()
worker_index = int(os.environ["PULLPUSH_WORKER_INDEX"])
name = f"{worker_index}-{rank}"

module = create_classifier()
module.frozen = nn.Parameter(torch.randn(3), requires_grad=False)
device = "cuda" if scenario == "sync-batch-norm" and torch.cuda.is_available() else "cpu"
module.to(device)
model = module if scenario == "no-wrapper" else nn.parallel.DistributedDataParallel(module)
if scenario == "sync-batch-norm":
    # DistributedDataParallel refuses this layer on the CPU, where torch lacks its kernels.
    module[1] = nn.SyncBatchNorm.convert_sync_batchnorm(module[1])
    if device == "cpu":
        nn.modules._functions.SyncBatchNorm.apply = normalize_joined_batch
optimizer = torch.optim.SGD(model.parameters(), lr=0.05, momentum=0.9)
if scenario == "only-rank-0":
    ranks.JOIN_TIMEOUT = timedelta(seconds=1)
    if rank == 1:
        sys.stdin.read()
        sys.exit()

batches = [(inputs + 0.2 * rank, labels) for inputs, labels in create_batches(2 * worker_index + rank)]
if scenario == "sync-batch-norm":
    batches = [(inputs[rank::2].to(device), labels[rank::2].to(device)) for inputs, labels in create_batches(0)]
if scenario == "same-batches":
    batches = create_batches(0)
crash_marker = output_directory / "crashed"
with pullpush.Worker(model, optimizer) as worker, open(output_directory / f"steps-{name}", "a", 1) as steps:
    (output_directory / f"pid-{name}").write_text(str(os.getpid()))
    for batch in worker.iterate(batches):
        if scenario == "crash" and name == "1-1" and worker.round.number == 3 and not crash_marker.exists():
            crash_marker.touch()
            os._exit(1)
        if scenario == "slow":
            time.sleep(0.02 * rank)
        if scenario == "changed-constant":
            module.frozen.data += 1
        take_step(model, optimizer, batch)
        sums = [float(tensor.detach().double().sum()) for tensor in module.parameters()]
        print(worker.round.number, worker.step_count, *sums, file=steps)
torch.save(module.state_dict(), output_directory / f"model-{name}.pt")
distributed.destroy_process_group()
