"""The worker of `benchmarks.sync_round --torch`: a real module and optimizer, whose gradients are noise."""

import itertools
import json
import time

import torch

import pullpush


def create_module(tensors, specs):
    module = torch.nn.Module()
    for spec in specs:
        tensor = torch.tensor(tensors[spec.name])
        if spec.kind == "buffer":
            module.register_buffer(spec.name, tensor)
        else:
            module.register_parameter(spec.name, torch.nn.Parameter(tensor))
    return module


def run_torch_worker(config, index, tensors, specs, noise, get_round_seconds):
    """Prints, for each round, the seconds from its last step to each phase and to the next round's first step."""
    torch.set_num_threads(1)
    module = create_module(tensors, specs)
    offset = index * 1021
    for parameter in module.parameters():
        parameter.grad = torch.from_numpy(noise[offset : offset + parameter.numel()])
        offset += parameter.numel()
    optimizer = torch.optim.SGD(module.parameters(), lr=1 / config.run.local_steps)
    stopped_at = None
    with pullpush.Worker(module, optimizer, config.path, index=index) as worker:
        for _ in worker.iterate(itertools.repeat(None)):
            if worker.step_count == 0:
                started_at = time.monotonic()
                step_seconds = get_round_seconds(worker.round.number) / worker.round.local_steps
                if stopped_at is not None:
                    milestones = worker.array_worker.milestones | {"started": started_at}
                    phases = {name: round(reached_at - stopped_at, 3) for name, reached_at in milestones.items()}
                    print(json.dumps({"round": worker.round.number - 1, "worker": index, **phases}), flush=True)
            optimizer.step()
            time.sleep(max(started_at + worker.step_count * step_seconds - time.monotonic(), 0))
            stopped_at = time.monotonic()
