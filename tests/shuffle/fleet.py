"""Three worker hosts with four workers in two sites, an auditor and a spare, each with only its own bundle."""

import contextlib
import json
import subprocess
from collections import Counter

from harness.sample_files import create_config, read_files, start_aggregators, write_files
from pullpush.config import AuditorSpec, SpareSpec, WorkerGroup
from pullpush.launcher.deploy.bundles import list_bundles
from pullpush.launcher.local.ports import PortReservations
from pullpush.transport.sockets import is_listening
from tests.cli.commands import run_pullpush, start_pullpush, wait_until

HOST_WORKERS = {"a1": [0, 1], "a2": [2], "b1": [3]}


class Fleet:
    def __init__(self, directory, config, aggregators):
        self.directory = directory
        self.config = config
        self.aggregators = aggregators
        self.copy = directory / "copy"

    def run_index(self, *options):
        arguments = self.config.path, self.copy, self.directory / "samples.index"
        return json.loads(run_pullpush("index", *arguments, "--json", *options).stdout)

    def start_shuffle(self, host, *options, **process_options):
        source = self.copy if "--from-copy" in options else self.directory / "sources" / host
        arguments = self.config.resolve_path("bundles", host), source, self.directory / "outputs" / host
        pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
        return start_pullpush("shuffle", *arguments, "--json", *options, **pipes, **process_options)

    def run_shuffle(self, hosts=HOST_WORKERS, *options, expected_code=0):
        """Returns the summaries by worker."""
        with contextlib.ExitStack() as stack:
            processes = [stack.enter_context(self.start_shuffle(host, *options)) for host in hosts]
            results = [finish_shuffle(process, expected_code)[0] for process in processes]
        return {shard["worker"]: shard for shards in results for shard in shards}

    def write_samples(self, contents):
        for parent in (self.copy, self.directory / "sources"):
            write_files(parent, contents)

    def get_shard_path(self, worker, host=None):
        host = host or next(name for name, workers in HOST_WORKERS.items() if worker in workers)
        return self.directory / "outputs" / host / str(worker)

    def read_shards(self, workers=range(4), host=None):
        return [read_files(self.get_shard_path(worker, host)) for worker in workers]

    def read_missing(self, workers=range(4)):
        paths = [self.get_shard_path(worker).with_suffix(".missing.jsonl") for worker in workers]
        return [json.loads(line) for path in paths if path.exists() for line in path.read_text().splitlines()]

    def restart_aggregators(self):
        for process in self.aggregators.values():
            process.kill()
            process.start()

    def wait_for_aggregators(self):
        wait_until(lambda: all(map(is_listening, self.config.get_servers("aggregator"))))


def finish_shuffle(process, expected_code=0):
    stdout, stderr = process.communicate()
    assert process.returncode == expected_code, stderr
    assert "Traceback" not in stderr
    return json.loads(stdout)["shards"], stderr


def create_samples(count, size=20, prefix=""):
    """Each host has one class of its own, and all hosts use the same file names."""
    names = [f"{host}/class-{host}/{prefix}{number}.jpg" for host in HOST_WORKERS for number in range(count)]
    return {name: name.encode().ljust(size) for name in names}


def count_source_samples(contents):
    return Counter((name.split("/")[1], content) for name, content in contents.items())


def count_shard_samples(shards):
    return Counter((name.split("/")[0], content) for shard in shards for name, content in shard.items())


@contextlib.contextmanager
def start_fleet(directory):
    with contextlib.closing(PortReservations()) as ports:
        config = create_config(
            directory / "run",
            {"a": ["127.0.0.1"], "b": ["127.0.0.1"]},
            lambda _: ports.allocate_port(),
            [WorkerGroup(host=host, site=host[0], count=len(workers)) for host, workers in HOST_WORKERS.items()],
            spares=(SpareSpec(host="spare", site="b"),),
            auditors=(AuditorSpec(name="auditor", host="127.0.0.2", port=ports.allocate_port()),),
        )
        for bundle in list_bundles(config):
            paths = [config.credentials_directory / name for name in bundle.credential_names]
            contents = {f"credentials/{path.name}": path.read_bytes() for path in paths}
            write_files(bundle.directory, contents | {"cluster.toml": config.path.read_bytes()})
        with start_aggregators(config) as aggregators:
            fleet = Fleet(directory, config, aggregators)
            fleet.wait_for_aggregators()
            yield fleet
        for path in config.resolve_path("logs").iterdir():
            assert "Traceback" not in path.read_text()
