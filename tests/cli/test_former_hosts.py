"""LOSS-34: one lagging directory of a moved run does not end the wait for the others."""

from unittest.mock import Mock

import pytest

from pullpush.config import Config
from pullpush.errors import UnavailableError
from pullpush.server.stored_replicas import check_copied_directories, read_former_hosts
from tests.cli.test_run_identity import init_options  # noqa: F401
from tests.inspection.commands import run_command

# ruff: noqa: F811


def rename_hosts(path, old_name, new_name):
    path.write_text(path.read_text().replace(f'"{old_name}', f'"{new_name}'))
    run_command("init", path)
    return Config.load(path)


@pytest.fixture
def moved_file(tmp_path, init_options):
    path = tmp_path / "night" / "cluster.toml"
    run_command("init", path, "--servers", "a=old-1,old-2,old-3", *init_options[2:])
    return rename_hosts(path, "old-", "new-").path


def test_former_hosts_stay_recorded_until_the_listed_ones_intersect_every_majority(moved_file):
    assert ("old-1", "old-2", "old-3") in read_former_hosts(rename_hosts(moved_file, "new-3", "old-3"))
    assert not read_former_hosts(rename_hosts(moved_file, "new-2", "old-2"))


def test_only_a_resume_on_the_new_hosts_ends_the_wait(moved_file):
    config = Config.load(moved_file.parent / "bundles/new-1/cluster.toml")
    head = Mock(round=5, membership=None)
    holder = Mock(head=head, is_resumed=False)
    statuses = {"replica-0": holder, "replica-1": Mock(head=None, is_resumed=False)}
    view = Mock(newest_head=head, ready={}, statuses=statuses)
    view.replica_sets.intersects_every_majority.return_value = False
    view.resumption.supersedes.return_value = True
    with pytest.raises(UnavailableError, match="after round 5"):
        check_copied_directories(config, view)
    holder.is_resumed = True
    check_copied_directories(config, view)
