"""Flower's FedAvg and FedTrimmedAvg over its gRPC transport, without TLS. SuperLink is several times slower."""

import functools
import resource
import socket

import numpy as np
from flwr.client import NumPyClient, start_client
from flwr.common import ndarrays_to_parameters
from flwr.server import Server, ServerConfig, SimpleClientManager, start_server
from flwr.server.strategy import FedAvg, FedTrimmedAvg

from benchmarks.peers.reports import TRIMMED_FRACTION, connect_store, start_clock
from benchmarks.peers.workload import ModelCopy

_TENSOR_COUNT = 161
_MAX_MESSAGE_BYTES = 2**31 - 1


def get_server_address(options):
    return f"{socket.gethostbyname(options.hosts[0])}:{options.first_port + 1}"


class FlowerClient(NumPyClient):
    """Receives the previous round's average update, and returns its own update."""

    def __init__(self, model_copy, parameter_count):
        self._model_copy = model_copy
        self._vector = np.zeros(parameter_count, np.float32)

    def fit(self, parameters, config):
        self._model_copy.apply_sum(config["round"] - 1, np.concatenate(parameters, out=self._vector))
        self._model_copy.compute_update(config["round"], self._vector)
        return np.array_split(self._vector, _TENSOR_COUNT), 1, {}


def run_worker(options, workload, index):
    store = connect_store(options)
    client = FlowerClient(ModelCopy(options, workload, store, index), workload.parameter_count)
    store.wait(["listening"])
    start_client(
        server_address=get_server_address(options),
        client=client.to_client(),
        grpc_max_message_length=_MAX_MESSAGE_BYTES,
        insecure=True,
    )


def run_server(options, workload):
    store = connect_store(options)
    client_manager = SimpleClientManager()
    model_copy = ModelCopy(options, workload, store, 0)
    vector = np.zeros(workload.parameter_count, np.float32)

    def finish_round(round_number, arrays, _):
        if round_number == 0:
            store.set("listening", "")
            client_manager.wait_for(options.workers)
            start_clock(store)
            return
        if round_number == options.round_count:
            peak_kibibytes = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss
            print("server_peak_megabytes", peak_kibibytes * 1024 // 10**6, flush=True)
        model_copy.finish_round(round_number, np.concatenate(arrays, out=vector))

    if options.system == "flower-trimmed":
        create_strategy = functools.partial(FedTrimmedAvg, beta=TRIMMED_FRACTION)
    else:
        create_strategy = FedAvg
    strategy = create_strategy(
        fraction_evaluate=0.0,
        min_fit_clients=options.workers,
        min_available_clients=options.workers,
        initial_parameters=ndarrays_to_parameters(np.array_split(vector, _TENSOR_COUNT)),
        on_fit_config_fn=lambda round_number: {"round": round_number},
        evaluate_fn=finish_round,
    )
    server = Server(client_manager=client_manager, strategy=strategy)
    server.set_max_workers(options.workers)  # By default, at most 32 clients train at a time.
    start_server(
        server_address=get_server_address(options),
        server=server,
        config=ServerConfig(num_rounds=options.round_count),
        grpc_max_message_length=_MAX_MESSAGE_BYTES,
    )
