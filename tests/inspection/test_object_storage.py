"""Archives on a real S3-compatible server."""

import json
import subprocess

import fsspec
import numpy as np
import pytest

import pullpush
from harness.clusters import start_array_cluster
from harness.object_storage import BUCKET, ObjectStorage
from pullpush.config import RunSettings
from pullpush.errors import ConfigError, IntegrityError, UnavailableError
from pullpush.launcher.local.ports import PortReservations
from tests.cli.commands import start_pullpush, wait_until
from tests.inspection.commands import read_json, run_command
from tests.inspection.histories import read_files

URL = f"s3://{BUCKET}/monday"


@pytest.fixture
def storage(tmp_path, monkeypatch):
    ports = PortReservations()
    server = ObjectStorage(tmp_path, ports.allocate_port())
    for name, value in server.environment.items():
        monkeypatch.setenv(name, value)
    fsspec.get_filesystem_class("s3").clear_instance_cache()
    try:
        server.start()
        yield server
    finally:
        server.process.kill()
        ports.close()


def test_every_command_reads_an_archive_at_a_url(archive, storage, tmp_path):
    assert read_json("archive", archive, URL)["path"] == URL
    for command in ("verify", "status"):
        assert read_json(command, URL) == read_json(command, archive)
    assert run_command("log", URL) == run_command("log", archive)
    for name, run in (("remote", URL), ("local", archive)):
        run_command("export", run, "--round", 5, "-o", tmp_path / f"{name}.safetensors")
        run_command("archive", run, tmp_path / name)
    assert (tmp_path / "remote.safetensors").read_bytes() == (tmp_path / "local.safetensors").read_bytes()
    assert read_files(tmp_path / "remote") == read_files(tmp_path / "local")
    assert read_files(storage.bucket_directory / "monday") == read_files(tmp_path / "local")


@pytest.mark.parametrize("pattern", ["*6.record", "*3.*.aggregate", "*4.*.snapshot1"])
def test_damaged_object_is_found_and_repaired(archive, storage, pattern):
    run_command("archive", archive, URL)
    (path,) = storage.bucket_directory.glob(f"monday/rounds/{pattern}")
    content = path.read_bytes()
    for damage in (lambda: path.write_bytes(content[:5]), path.unlink):
        damage()
        with pytest.raises(IntegrityError):
            run_command("verify", URL)
        run_command("archive", archive, URL)
        assert path.read_bytes() == content


def test_errors_name_their_cause_and_no_secret(archive, storage, monkeypatch):
    with pytest.raises(ConfigError, match="holds no committed round"):
        run_command("verify", URL)
    with pytest.raises(ConfigError, match=r"^unknown://\*\*\*@host/night\?\*\*\* cannot be opened"):
        run_command("archive", archive, "unknown://user:example@host/night?signature=example")
    run_command("archive", archive, URL)
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "a-wrong-secret")
    fsspec.get_filesystem_class("s3").clear_instance_cache()
    with pytest.raises(ConfigError, match="cannot be accessed"):
        run_command("archive", archive, URL, "--follow")
    storage.process.kill()
    with pytest.raises(UnavailableError, match="cannot be accessed"):
        run_command("verify", URL)


def test_follow_outlasts_an_outage_and_deletes_only_what_the_archive_has(storage, tmp_path):
    tensors = {"weight": np.zeros(1000, np.float32)}
    run = RunSettings(rounds=70, local_steps=1, snapshot_interval=4)
    directory = tmp_path / "run"

    def train_until(last_round):
        with pullpush.ArrayWorker(tensors, cluster.config.path, index=0) as worker:
            while (current := worker.begin_round()) and current.number <= last_round:
                worker.parameters += 1
                worker.finish_round(1, 1.0)

    def list_kept_rounds():
        return sorted({int(path.name[:8]) for path in directory.glob("data/replica-*/rounds/*.aggregate")})

    with start_array_cluster(directory, tensors, run) as cluster:
        arguments = ["archive", directory, URL, "--follow", "--keep-rounds", 20, "--json"]
        with start_pullpush(*arguments, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as archiver:
            train_until(30)
            wait_until(lambda: list_kept_rounds()[0] == 8)
            storage.process.kill()
            train_until(60)
            while b"the archive is waiting" not in archiver.stderr.readline():
                assert archiver.poll() is None
            assert list_kept_rounds() == list(range(8, 61))
            storage.start()
            train_until(70)
            assert json.loads(archiver.communicate()[0])["round"] == 70
        wait_until(lambda: list_kept_rounds() == list(range(48, 71)))
        verified = read_json("verify", URL)
        assert verified["is_final"]
        assert read_json("verify", directory) == verified | {"first_round": 48}
    with pytest.raises(ConfigError, match=f"deleted rounds 1 to 47, which are in the archive {URL}"):
        run_command("export", directory, "--round", 5, "-o", tmp_path / "model")
    assert read_json("export", URL, "--round", 5, "-o", tmp_path / "model")["round"] == 5
