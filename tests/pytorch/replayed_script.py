"""A training script for test_replay.py. Usage: (train | replay) SCENARIO CLUSTER_FILE INDEX OUTPUT_DIRECTORY."""

import asyncio
import json
import multiprocessing
import random
import sys
import time
from pathlib import Path

import msgspec
import numpy as np
import torch
from torch import nn
from torch.utils.data import DataLoader, Dataset

from pullpush import Worker
from pullpush.algorithm.consensus import ConsensusState
from pullpush.config import Config
from pullpush.files import compute_hash
from pullpush.storage.directory_source import DirectorySource
from pullpush.storage.model_state import ModelState, Slicing
from pullpush.storage.store import Store
from pullpush.worker.round_arrays import Outcome, Round, RoundArrays
from pullpush.worker.state import CarriedState
from pullpush.worker.torch.batch_norm_control import BatchNormControl
from pullpush.worker.torch.data_order import DataOrder
from pullpush.worker.torch.local_round import LocalRound
from pullpush.worker.torch.model_transfer import ModelTransfer
from pullpush.worker.torch.run_length import RunLength
from pullpush.worker.torch.schedule_group import ScheduleGroup
from pullpush.worker.torch.seeding import Seeds
from pullpush.worker.transfers import order_slices
from pullpush.worker.uploader import Uploader

ROUNDS = 7
LOCAL_STEPS = 8
MIN_LOCAL_STEPS = 4
SHORT_ROUND = 3


class AugmentedImages(Dataset):
    def __init__(self, worker_index):
        generator = np.random.default_rng(worker_index)
        self.labels = generator.choice(4, 170, p=np.roll([0.6, 0.3, 0.1, 0], 2 * worker_index))
        prototypes = np.random.default_rng(9).standard_normal((4, 3, 6, 6))
        self.images = (prototypes[self.labels] + generator.standard_normal((170, 3, 6, 6))).astype(np.float32)

    def __len__(self):
        return len(self.labels)

    def __getitem__(self, index):
        image = np.roll(self.images[index], np.random.randint(-1, 2, 2), (1, 2)) * np.float32(random.uniform(0.8, 1.2))
        return torch.from_numpy(image) + 0.1 * torch.randn(image.shape), self.labels[index]


def create_model():
    return nn.Sequential(
        *(nn.Conv2d(3, 8, 3, bias=False), nn.BatchNorm2d(8), nn.ReLU()),
        *(nn.Conv2d(8, 8, 3, bias=False), nn.BatchNorm2d(8), nn.ReLU()),
        *(nn.Flatten(), nn.Dropout(0.3), nn.Linear(32, 4)),
    )


class Script:
    """Its generators are not seeded, so only the worker can make it repeatable."""

    def __init__(self, scenario, worker_index):
        self.model = create_model()
        self.loader = DataLoader(AugmentedImages(worker_index), 16, shuffle=True, num_workers=2)
        self.scaler = torch.amp.GradScaler("cpu", growth_interval=3, enabled=scenario == "adam")
        self.accumulation_count = 3 if scenario == "adam" else 1
        self.scheduler = None
        if scenario == "sgd":
            self.optimizer = torch.optim.SGD(self.model.parameters(), 0.05, momentum=0.9, weight_decay=1e-3)
        elif scenario == "adam":
            self.model.to(memory_format=torch.channels_last)
            self.optimizer = torch.optim.AdamW(self.model.parameters(), 0.01)
            # Only the loop's calls show that it counts steps.
            self.scheduler = torch.optim.lr_scheduler.ExponentialLR(self.optimizer, 0.97)
        else:
            self.optimizer = torch.optim.SGD(self.model[:5].parameters(), 0.05, momentum=0.9)
            self.scheduler = lambda completed_rounds: 0.8**completed_rounds
        self.adds_group = scenario == "added-group"

    def take_steps(self, batches):
        """Yields after each batch."""
        for batch_index, (images, labels) in enumerate(batches):
            if self.adds_group and len(self.optimizer.param_groups) == 1:
                self.optimizer.add_param_group({"params": self.model[8].parameters(), "lr": 0.02})
            self.scaler.scale(nn.functional.cross_entropy(self.model(images), labels)).backward()
            if (batch_index + 1) % self.accumulation_count == 0:
                self.scaler.step(self.optimizer)
                self.scaler.update()
                self.model.zero_grad()
                if hasattr(self.scheduler, "step"):
                    self.scheduler.step()
            yield


def train(scenario, config, index, directory):
    script = Script(scenario, index)
    results = {}
    upload_slice = Uploader.upload_slice

    def record_slice(uploader, header, slice_index, payload):
        results[header.round]["upload"][str(slice_index)] = compute_hash(payload.tobytes())
        results[header.round]["step_count"] = header.steps
        return upload_slice(uploader, header, slice_index, payload)

    def save_state(current, state):
        (directory / f"{current.number}.safetensors").write_bytes(state.to_bytes())
        (directory / f"{current.number}.round").write_bytes(msgspec.json.encode(current))
        results[current.number] = {"upload": {}, "batch_count": 0}
        results.get(current.number - 1, {})["next_state"] = state.compute_hash()

    Uploader.upload_slice = record_slice
    options = {"scheduler": script.scheduler, "index": index, "on_round_start": save_state}
    with Worker(script.model, script.optimizer, config.path, **options) as worker:
        for _ in script.take_steps(worker.iterate(script.loader)):
            results[worker.round.number]["batch_count"] += 1
            if (worker.round.number, worker.step_count) == (SHORT_ROUND, MIN_LOCAL_STEPS):
                while not worker.array_worker.is_round_over(worker.step_count):
                    time.sleep(0.01)
    (directory / "expected.json").write_text(json.dumps(results))


async def read_round(config, number):
    """Returns the model before round `number`, and the round's commit and aggregate."""
    source = DirectorySource([Store(config.get_data_directory(spec.name)) for spec in config.get_servers("replica")])
    records = await source.read_records(0, number)
    committed = ModelState(Slicing(records[0].manifest))
    await source.load_snapshot(committed, records[0].commit)
    await source.replay_commits(committed, [record.commit for record in records[1:-1]])
    return committed, records[-1].commit, await source.read_aggregate(committed.slicing, records[-1].commit)


def replay_round(scenario, config, index, directory, number):
    committed, commit, aggregate = asyncio.run(read_round(config, number))
    current, following = (
        msgspec.json.decode((directory / f"{round_number}.round").read_bytes(), type=Round)
        for round_number in (number, number + 1)
    )
    batch_count = json.loads((directory / "expected.json").read_text())[str(number)]["batch_count"]

    script = Script(scenario, index)
    manifest, run = committed.slicing.manifest, config.run
    algorithm = manifest.get_algorithm(config)
    arrays = RoundArrays(committed, ConsensusState(algorithm, committed.slicing.layout.block_tensors), algorithm)
    schedule = ScheduleGroup([script.optimizer], script.scheduler, None, RunLength(run.rounds, run.local_steps))
    batch_norm = BatchNormControl(script.model, script.optimizer, config)
    data = DataOrder(Seeds(manifest.seed, index), run)
    data.select_loader(script.loader)
    local_round = LocalRound(ModelTransfer(script.model, arrays), script.optimizer, index, schedule, batch_norm, data)

    state = CarriedState.from_bytes((directory / f"{number}.safetensors").read_bytes())
    if number == state.resets.first_round:  # Any process can build the state with which a worker starts.
        assert local_round.export_state(current).compute_hash() == state.compute_hash()
    local_round.begin(current, state)

    def generate_batches():
        while local_round.needs_batch(lambda _: local_round.batch_count >= batch_count):
            yield local_round.take_batch()

    for _ in script.take_steps(generate_batches()):
        pass
    work = local_round.finish()
    upload = {str(key): compute_hash(payload.tobytes()) for key, payload in enumerate(local_round.encode_upload(work))}
    for key in order_slices(committed.slicing, index):
        committed.apply_slice(key, aggregate[key], commit.outer_coefficients, observe=arrays.consensus.absorb_aggregate)
    committed.check_hash(commit)
    local_round.apply_outcome(Outcome(is_included=True))
    result = {"upload": upload, "batch_count": local_round.batch_count, "step_count": work.step_count}
    result["next_state"] = local_round.export_state(following).compute_hash()
    local_round.close()
    (directory / f"{number}.replay").write_text(json.dumps(result))


def replay(*arguments):
    """Replays each round in a fork of this process, which has only imported its modules."""
    torch.optim.SGD([torch.zeros(1)])  # The first optimizer imports much of torch.
    for number in range(1, ROUNDS):
        process = multiprocessing.get_context("fork").Process(target=replay_round, args=(*arguments, number))
        process.start()
        process.join()
        assert process.exitcode == 0


if __name__ == "__main__":
    mode, scenario_name, cluster_file, worker_index, output_directory = sys.argv[1:]
    torch.set_num_threads(1)
    function = train if mode == "train" else replay
    function(scenario_name, Config.load(Path(cluster_file)), int(worker_index), Path(output_directory))
