"""A launcher writes only into the directory that it locked, and stops when that is gone."""

import subprocess

import psutil
import pytest

from pullpush.files import write_durably
from pullpush.launcher.locks import hold_lock
from tests.cli.commands import SCRIPT, is_alive, start_pullpush, wait_for_stored_round, wait_until


def test_launcher_stops_its_processes_when_its_directory_is_renamed(tmp_path):
    directory = tmp_path / "run"
    options = ["--workers", 1, "--rounds", 5, "--no-etcd", "--output-directory", directory]
    command = [*SCRIPT, "--gate", tmp_path / "gate"]
    with start_pullpush("run", *options, "--", *command, stderr=subprocess.PIPE, text=True) as launcher:
        wait_for_stored_round(directory, 2)
        children = psutil.Process(launcher.pid).children(recursive=True)
        directory.rename(tmp_path / "kept")
        assert "launch.lock was moved, deleted or replaced" in launcher.communicate(timeout=30)[1]
        assert launcher.returncode == 1
    wait_until(lambda: not any(map(is_alive, children)))
    assert not directory.exists()


def test_lock_holder_replaces_no_file_of_the_next_directory_with_its_name(tmp_path):
    directory = tmp_path / "run"
    with hold_lock(directory / "launch.lock", "a launcher"):
        directory.rename(tmp_path / "kept")
        directory.mkdir()
        (directory / "summary.json").write_text("new")
        with pytest.raises(OSError, match="moved, deleted or replaced"):
            write_durably(directory / "summary.json", [b"old"])
    assert [path.read_text() for path in directory.iterdir()] == ["new"]
