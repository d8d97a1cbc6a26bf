"""Archives and exports at s3:// URLs, on a real server."""

import json
import shutil
import signal
import subprocess

import numpy as np
import pytest

from harness.clusters import start_array_cluster
from harness.object_storage import BUCKET, create_object_storage
from pullpush import ArrayWorker, Client, ConfigError, IntegrityError, UnavailableError
from pullpush.config import RunSettings
from pullpush.storage.model_file import load_model
from pullpush.storage.remote_files import RemoteLocation
from tests.cli.commands import SCRIPT, run_pullpush, start_pullpush, wait_until
from tests.inspection.commands import read_json, run_command
from tests.inspection.histories import fork_history, read_files, read_records
from tests.inspection.test_retention import start_run, train_rounds, wait_for_payloads
from tests.server.test_repair import STORED_RUN

pytestmark = pytest.mark.skipif(not shutil.which("weed"), reason="needs SeaweedFS; run `make seaweedfs`")
TENSORS = {"weight": np.zeros(300, np.float32)}


@pytest.fixture(scope="module")
def storage(tmp_path_factory):
    with create_object_storage(tmp_path_factory.mktemp("s3")) as storage, pytest.MonkeyPatch.context() as patch:
        for name, value in storage.environment.items():
            patch.setenv(name, value)
        storage.client = storage.start()
        yield storage


@pytest.fixture
def url(storage, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    return f"s3://{BUCKET}/{tmp_path.name}/Monday night"


def test_archive_at_a_url_verifies_exports_and_restores(storage, url, tmp_path):
    expected = read_json("archive", STORED_RUN, "local")
    assert read_json("archive", STORED_RUN, url) == expected | {"path": url}
    assert read_json("verify", url) == read_json("verify", "local")
    run_command("export", url, "--round", 3, "--output", "remote.safetensors")
    run_command("export", "local", "--round", 3, "--output", "local.safetensors")
    assert (tmp_path / "remote.safetensors").read_bytes() == (tmp_path / "local.safetensors").read_bytes()
    run_command("archive", url, "restored")
    assert read_files(tmp_path / "restored") == read_files(tmp_path / "local")


@pytest.mark.parametrize("pattern", ["*3.*.aggregate", "*4.*.snapshot0", "*2.record", "*6.record"])
@pytest.mark.parametrize("content", [None, b"damaged"])
def test_damage_at_a_url_is_reported_and_repaired(storage, url, pattern, content):
    run_command("archive", STORED_RUN, url)
    (path,) = storage.client.glob(f"{url}/rounds/{pattern}")
    if content:
        storage.client.pipe_file(path, content)
    else:
        storage.client.rm_file(path)
    with pytest.raises(IntegrityError, match=url):
        run_command("verify", url)
    run_command("archive", STORED_RUN, url)
    assert read_json("verify", url)["is_final"]


def test_interrupted_archive_is_incomplete_and_another_run_is_refused(storage, url, archive_copy, monkeypatch):
    write_file = RemoteLocation.write_file

    def fail_at_round_3(self, content, name=""):
        if "00000003" in name:
            raise UnavailableError("the link is down")
        write_file(self, content, name)

    with monkeypatch.context() as patch, pytest.raises(UnavailableError):
        patch.setattr(RemoteLocation, "write_file", fail_at_round_3)
        run_command("archive", STORED_RUN, url)
    with pytest.raises(IntegrityError, match=f"{url} is incomplete: it ends at round 2 of 6"):
        run_command("verify", url)
    fork_history(archive_copy, read_records(archive_copy), 2)
    with pytest.raises(ConfigError, match=f"{url} already holds another run"):
        run_command("archive", archive_copy, url)
    with pytest.raises(ConfigError, match=f"{url}/missing holds no committed round"):
        run_command("verify", f"{url}/missing")


@pytest.fixture
def archive_copy(tmp_path):
    run_command("archive", STORED_RUN, tmp_path / "copy")
    return tmp_path / "copy"


def test_export_to_a_url_replaces_only_an_earlier_export(storage, url):
    run_command("export", STORED_RUN, "--round", 3, "--output", url)
    run_command("export", STORED_RUN, "--output", url)
    content = storage.client.cat_file(url)
    with pytest.raises(ConfigError, match=f"^{url} holds a model of round 6"):
        run_command("export", STORED_RUN, "--round", 3, "--output", url)
    with pytest.raises(ConfigError, match="names a directory"):
        run_command("export", STORED_RUN, "--output", f"{url}/")
    with pytest.raises(ConfigError, match="is a file, and an archive is a directory"):
        run_command("archive", STORED_RUN, url)
    with pytest.raises(ConfigError, match="cannot be accessed"):
        run_command("archive", STORED_RUN, "s3://Invalid_Bucket/night")
    assert storage.client.cat_file(url) == content
    run_command("export", STORED_RUN, "--round", 3, "--output", url, "--overwrite")
    assert storage.client.cat_file(url) != content


def test_wrong_credentials_are_refused_before_following(storage, url, monkeypatch):
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "wrong-secret")
    result = run_pullpush("archive", STORED_RUN, url, "--follow", expected_code=2)
    assert f"{url} cannot be accessed" in result.stderr and "wrong-secret" not in result.stderr


def commit_rounds(worker, count):
    for _ in range(count):
        worker.begin_round()
        worker.parameters += 1
        worker.finish_round(1, 1.0)


def test_archive_follows_a_run_through_an_outage_and_stores_its_revocations(storage, url, tmp_path):
    def read_index():
        return json.loads(storage.client.cat_file(f"{url}/archive.json")) if storage.client.exists(url) else {}

    run = RunSettings(rounds=6, local_steps=1, quorum=1, snapshot_interval=4)
    with (
        start_array_cluster(tmp_path / "run", TENSORS, run, worker_count=2, site_count=2) as cluster,
        Client(cluster.config.path) as client,
        ArrayWorker(TENSORS, cluster.config.path, index=0) as worker,
        start_pullpush("archive", cluster.config.path, url, "--follow", stdout=subprocess.DEVNULL) as process,
    ):
        (host,) = client.revoke(1)
        wait_until(lambda: storage.client.exists(f"{url}/rounds/00000000.record"))
        commit_rounds(worker, 2)
        wait_until(lambda: read_index().get("round") == 2)
        assert read_json("verify", url)["round"] == 2
        storage.client.rm_file(storage.client.glob(f"{url}/rounds/*1.*.aggregate")[0])
        storage.process.send_signal(signal.SIGSTOP)
        try:
            commit_rounds(worker, 4)
            assert process.poll() is None
        finally:
            storage.process.send_signal(signal.SIGCONT)
        assert process.wait(120) == 0
    assert read_json("verify", url)["is_final"]
    assert read_index()["revoked"] == [host]
    assert f'host = "{host}"' in storage.client.cat_file(f"{url}/cluster.toml").decode().partition("[[revoked]]")[2]
    with Client(url) as client:
        assert client.get_revoked_workers() == {1}


def test_rounds_that_the_replicas_have_deleted_are_read_from_the_url(url, tmp_path):
    with start_run(tmp_path / "run") as (cluster, client):
        train_rounds(cluster, 9)
        client.archive(url, keep_rounds=1)
        wait_for_payloads(cluster, [0, *range(4, 10)])
        assert read_json("verify", cluster.config.path)["archive"] == url


def test_run_starts_from_an_export_at_a_url_and_can_be_repeated(storage, url, tmp_path):
    def run_script(directory, *options, **keywords):
        counts = "--workers", 1, "--rounds", 1, "--local-steps", 2
        return run_pullpush("run", *counts, "--output-directory", directory, *options, "--", *SCRIPT, **keywords)

    assert f"{url} is not a file" in run_script("second", "--initial-model", url, expected_code=2).stderr
    run_script("first")
    run_command("export", "first", "--output", url)
    run_script("second", "--initial-model", url)
    assert "finished earlier" in run_script("second", "--initial-model", url).stderr
    expected, actual = (
        load_model(tmp_path / name)[0] for name in ("first/model.safetensors", "second/initial.safetensors")
    )
    np.testing.assert_equal(actual, expected)
