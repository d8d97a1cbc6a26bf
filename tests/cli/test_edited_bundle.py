"""A host's bundle changes while its `server` command runs."""

import shutil
from types import SimpleNamespace

import pytest

from pullpush.config import RunSettings
from pullpush.launcher.deploy.lock_references import list_lock_references, publish_lock_reference
from pullpush.launcher.local.local_cluster import LocalCluster
from pullpush.launcher.locks import hold_lock
from tests.cli.commands import SCRIPT, find_child, reserve_port_range, run_pullpush, start_pullpush, wait_until
from tests.inspection.commands import read_json

HOST = "127.0.0.1"


@pytest.fixture
def host(tmp_path):
    def copy_new_bundle(name):
        options = ["--rounds", 2, "--first-port", first_port, "--servers", f"a={HOST}", "--workers", "a=gpu"]
        run_pullpush("init", tmp_path / name, *options, "--", *SCRIPT)
        return shutil.copytree(tmp_path / name / "bundles" / HOST, tmp_path / "host", dirs_exist_ok=True)

    log_path = tmp_path / "server.log"
    with reserve_port_range() as first_port, log_path.open("w") as log:
        path = copy_new_bundle("first") / "cluster.toml"
        with start_pullpush("server", path, stderr=log) as launcher:
            run_pullpush("check", tmp_path / "first", "--wait-seconds", 180)
            yield SimpleNamespace(path=path, launcher=launcher, log_path=log_path, copy_new_bundle=copy_new_bundle)


def test_restarted_server_refuses_the_data_of_an_earlier_run(host):
    """WRONG-173"""
    host.copy_new_bundle("second")
    find_child(host.launcher, "replica-0").kill()
    wait_until(lambda: "holds an earlier run" in host.log_path.read_text(), timeout_seconds=40)


@pytest.mark.parametrize(
    ("old", "new", "options"),
    [('"data"', '"disk"', []), (HOST, "localhost", []), (HOST, "localhost", ["--host", HOST])],
)
def test_stop_finds_the_server_after_an_edit_but_not_from_a_copy(tmp_path, host, old, new, options):
    """HANG-181"""
    text = host.path.read_text()
    assert old in text
    host.path.write_text(text.replace(old, new))
    copy = shutil.copytree(host.path.parent, tmp_path / "copy", ignore=shutil.ignore_patterns("data", "*.tmp"))
    assert read_json("stop", copy) == {"stopped": []}
    assert read_json("stop", host.path, *options) == {"stopped": ["server"]}
    host.launcher.wait(30)


def test_stop_finds_the_server_after_an_edit_without_its_reference_file(tmp_path, host):
    """HANG-220: the bundle's directory is read-only, or `rsync --delete` has updated it."""
    next(host.path.parent.glob("*.reference")).unlink()
    host.path.write_text(host.path.read_text().replace('"data"', '"disk"'))
    copy = shutil.copytree(host.path.parent, tmp_path / "copy", ignore=shutil.ignore_patterns("data", "*.tmp"))
    assert read_json("stop", copy) == {"stopped": []}
    assert read_json("stop", host.path) == {"stopped": ["server"]}
    host.launcher.wait(30)


def test_reference_of_a_renamed_bundle_does_not_count_for_the_next_at_its_path(tmp_path):
    """HANG-220"""
    with LocalCluster.create(tmp_path / "night", RunSettings(rounds=1), worker_count=1) as cluster:
        lock_path = tmp_path / f"server-{HOST}.lock"
        with hold_lock(lock_path, "a server"), publish_lock_reference(cluster.config, lock_path):
            assert list_lock_references(cluster.config)
            renamed = (tmp_path / "night").rename(tmp_path / "renamed")
            shutil.copytree(renamed, tmp_path / "night", ignore=shutil.ignore_patterns("*.reference"))
            assert not list_lock_references(cluster.config)
