"""torchft's DiLoCo and Streaming DiLoCo, with one replica group per worker, on the collectives of collectives.py."""

import datetime
import socket
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import torch
from torch.distributed import TCPStore, Work
from torchft import Manager
from torchft.coordination import LighthouseServer
from torchft.local_sgd import DiLoCo
from torchft.process_group import ProcessGroupDummy

from benchmarks.peers.collectives import align_value_count, create_collective
from benchmarks.peers.reports import (
    Contribution,
    Result,
    connect_store,
    publish_report,
    sample_values,
    wait_for_all_workers,
)
from benchmarks.peers.workload import get_slowdown


class PendingSum(Work):
    """Adapts a future of `concurrent.futures` to torch's handle of a collective."""

    def __init__(self, future):
        super().__init__()
        self._future = future

    def wait(self, timeout=None):
        self._future.result()
        return True

    def get_future(self):
        """torchft calls this only after `wait`."""
        future = torch.futures.Future()
        future.set_result(self._future.result())
        return future


class FixedProcessGroup(ProcessGroupDummy):
    """Gives torchft fp16 and sums by site, which its own process group lacks. It cannot survive a lost worker."""

    def __init__(self, collective):
        super().__init__(0, 1)
        self._collective = collective
        self._pool = ThreadPoolExecutor(1)

    def allreduce(self, tensors, _):
        return PendingSum(self._pool.submit(self._collective.sum_in_place, tensors[0]))


def get_lighthouse_address(options):
    return f"{socket.gethostbyname(options.hosts[0])}:{options.first_port + 1}"


def create_manager(options, index, collective, group_store):
    timeout = datetime.timedelta(seconds=options.timeout_seconds)
    return Manager(
        FixedProcessGroup(collective),
        load_state_dict=None,
        state_dict=None,
        min_replica_size=options.workers,
        use_async_quorum=False,
        timeout=timeout,
        quorum_timeout=timeout,
        rank=0,
        world_size=1,
        store_addr=options.host,
        store_port=group_store.port,
        lighthouse_addr=f"http://{get_lighthouse_address(options)}",
        replica_id=f"{index:05}",
        hostname=options.host,
        heartbeat_interval=datetime.timedelta(seconds=1),
        init_sync=False,
    )


def sleep_until(monotonic_time):
    time.sleep(max(monotonic_time - time.monotonic(), 0))


def run_worker(options, workload, index):
    """One optimizer step stands for all local steps in an interval, which gives the loop its deadline.

    A fragment's steps during its own transfer are overwritten, so a round lasts --overlap-seconds longer and counts the
    same steps.
    """
    store = connect_store(options)
    if index == 0:
        # The quorum is returned only as long as a reference to the server exists.
        _lighthouse = LighthouseServer(get_lighthouse_address(options), options.workers, quorum_tick_ms=10)
        store.set("listening", "")
    store.wait(["listening"])
    fragment_size = align_value_count(options, workload.parameter_count // options.fragments)
    fragments = [torch.nn.ParameterList([torch.zeros(fragment_size)]) for _ in range(options.fragments)]
    group_store = TCPStore(options.host, 0, is_master=True, wait_for_workers=False)
    manager = create_manager(options, index, create_collective(options, index, fragment_size), group_store)
    inner_optimizer = torch.optim.SGD([fragment[0] for fragment in fragments])
    outer_optimizers = [torch.optim.SGD(fragment, 1.3, 0.9, nesterov=True, fused=True) for fragment in fragments]
    averages = []

    def record_average(optimizer, *_):
        averages.append(sample_values(optimizer.param_groups[0]["params"][0].grad.numpy()))

    for optimizer in outer_optimizers:
        optimizer.register_step_pre_hook(record_average)
    generator = np.random.default_rng(index)
    update = np.zeros(fragment_size, np.float32)
    delay = 1 if options.overlap_seconds else 0
    settings = {"sync_every": (1 + delay) * options.fragments, "fragment_sync_delay": delay}
    with DiLoCo(manager, fragments, inner_optimizer, outer_optimizers, **settings):
        wait_for_all_workers(options, store)
        for round_number in range(1, options.round_count + 1):
            step_seconds = get_slowdown(options, round_number, index) * options.compute_seconds / options.local_steps
            compute_seconds = min(step_seconds * options.local_steps, options.deadline_seconds)
            interval_seconds = (compute_seconds + options.overlap_seconds) / options.fragments
            updates = []
            averages.clear()
            for fragment in fragments:
                transfer_time = time.monotonic() + interval_seconds - options.overlap_seconds
                workload.draw_update(generator, update)
                fragment[0].data -= torch.from_numpy(update)
                updates.append(sample_values(update))
                sleep_until(transfer_time)
                inner_optimizer.step()
                if delay:
                    time.sleep(options.overlap_seconds)
                    inner_optimizer.step()
            contribution = Contribution(round(compute_seconds / step_seconds), compute_seconds, b"".join(updates))
            publish_report(store, round_number, index, contribution)
            publish_report(store, round_number, index, Result(time.time(), b"".join(averages), b""))
    store.wait(["outcome"])
