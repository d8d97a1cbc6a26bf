"""An archive stays complete while it is extended, and each pass checks what its destination holds."""

import contextlib
import shutil
import threading
from datetime import UTC, datetime
from functools import partial
from pathlib import Path

import pytest
from msgspec.structs import replace

from harness.mock_audits import wait_until
from pullpush import ConfigError, IntegrityError, UnavailableError
from pullpush.client import archiver
from pullpush.client.archiver import Archiver
from pullpush.errors import OverdueError
from tests.inspection.commands import read_json, run_command
from tests.inspection.histories import read_files, truncate_history
from tests.inspection.test_retention import start_run, train_rounds, wait_for_payloads


@pytest.fixture(autouse=True)
def remove_pause(monkeypatch):
    monkeypatch.setattr(archiver, "_PAUSE_SECONDS", 0.01)


def run_after_passes(monkeypatch, *actions):
    """Calls the first of `actions` after the first pass of an archiver, and so on."""
    copy_run, pending = Archiver.copy_run, list(actions)

    def copy_and_act(self, **options):
        copy_run(self, **options)
        if pending:
            pending.pop(0)()

    monkeypatch.setattr(Archiver, "copy_run", copy_and_act)


def find_aggregate(directory, round_number):
    (path,) = directory.glob(f"rounds/{round_number:08}.*.aggregate")
    return path


def flip_bit(path):
    content = path.read_bytes()
    path.write_bytes(content[:-1] + bytes([content[-1] ^ 1]))


def test_archive_verifies_after_each_write_of_a_repeated_copy(archive, tmp_path, monkeypatch):
    """LOSS-1013. The later copy also has the first evaluations, and another `[gate]` table."""
    earlier, copy = shutil.copytree(archive, tmp_path / "earlier"), tmp_path / "copy"
    truncate_history(earlier, 2)
    (earlier / "evaluations.jsonl").unlink()
    run_command("verify", earlier, "--last-round", 2)
    run_command("archive", earlier, copy)
    with (archive / "cluster.toml").open("a") as file:
        file.write("\n[gate]\nmin_accuracy = 0.99\n")
    rename, states, lock = Path.replace, [], threading.Lock()

    def rename_and_save_state(source, target):
        with lock:
            rename(source, target)
            if target.is_relative_to(copy):
                ignore = shutil.ignore_patterns("*.tmp")
                states.append(shutil.copytree(copy, tmp_path / f"state-{len(states)}", ignore=ignore))

    with monkeypatch.context() as patch:
        patch.setattr(Path, "replace", rename_and_save_state)
        run_command("archive", archive, copy)
    last_rounds = {state: read_json("verify", state)["round"] for state in states}
    assert set(last_rounds.values()) == {2, 3, 4, 5, 6}
    for state in (state for state, number in last_rounds.items() if number > 2):
        for name in ("cluster.toml", "evaluations.jsonl"):
            assert (state / name).read_bytes() == (archive / name).read_bytes()


@pytest.mark.parametrize("replacement", ["renamed", "contents", "link", "emptied"])
def test_follower_does_not_write_to_a_replaced_destination(archive, tmp_path, monkeypatch, replacement):
    """LOSS-1012"""
    latest, expected_files = tmp_path / "latest", {}
    (tmp_path / "monday").mkdir()
    latest.symlink_to("monday") if replacement == "link" else latest.mkdir()

    def replace_destination():
        if replacement in ("renamed", "link"):
            latest.rename(tmp_path / "moved")
        else:
            for path in latest.iterdir():
                shutil.rmtree(path) if path.is_dir() else path.unlink()
        if replacement != "emptied":
            shutil.copytree(archive, latest, dirs_exist_ok=True)
        expected_files.update(read_files(latest))
        train_rounds(cluster, 13)

    with start_run(tmp_path / "run") as (cluster, _):
        train_rounds(cluster, 7)
        run_after_passes(monkeypatch, replace_destination)
        with pytest.raises(ConfigError, match=r"was moved|already holds another run"):
            run_command("archive", cluster.config.path, latest, "--follow")
    assert read_files(latest) == expected_files


@pytest.mark.parametrize("damage", [flip_bit, partial(Path.write_bytes, data=b"")], ids=["flipped", "truncated"])
def test_follower_copies_the_later_rounds_and_reports_a_lost_one(tmp_path, monkeypatch, damage):
    """LOSS-1014. Round 6 is damaged while the replicas have it, and round 2 after they have deleted it."""
    copy = tmp_path / "copy"

    def damage_round_and_train(round_number, round_count):
        damage(find_aggregate(copy, round_number))
        train_rounds(cluster, round_count)

    with start_run(tmp_path / "run") as (cluster, client):
        train_rounds(cluster, 13)
        run_after_passes(monkeypatch, partial(damage_round_and_train, 6, 1))
        delete_rounds = Archiver._delete_rounds

        def delete_and_damage(self):
            delete_rounds(self)
            if client.get_head().round < 20:
                wait_for_payloads(cluster, [0, *range(8, 15)])
                damage_round_and_train(2, 6)

        monkeypatch.setattr(Archiver, "_delete_rounds", delete_and_damage)
        with pytest.raises(IntegrityError, match="lacks an intact copy of round 2,"):
            client.archive(copy, follow=True, keep_rounds=1)
        with pytest.raises(IntegrityError, match="lacks an intact copy of round 2,"):
            client.archive(tmp_path / "second")
        for directory in (copy, tmp_path / "second"):
            for number in (6, 20):
                run_command("export", directory, "--round", number, "--overwrite", "-o", tmp_path / "model")
        find_aggregate(copy, 2).write_bytes(b"")
        with pytest.raises(IntegrityError, match="has lost the only copy of round 2;"):
            client.wait_for_copies()
        shutil.rmtree(copy / "rounds")
        with pytest.raises(IntegrityError, match="has lost the only copy of rounds"):
            client.wait_for_copies()


def test_wait_fails_unless_it_has_read_the_only_copy(archive, tmp_path):
    """LOSS-1014"""
    copy = tmp_path / "copy"
    with start_run(tmp_path / "run") as (cluster, client):
        train_rounds(cluster, 14)
        client.archive(copy, keep_rounds=1)
        wait_for_payloads(cluster, [0, *range(8, 15)])
        client.wait_for_copies()
        flip_bit(find_aggregate(copy, 2))
        with pytest.raises(IntegrityError, match="has lost the only copy of round 2;"):
            client.wait_for_copies()
        shutil.rmtree(copy)
        with pytest.raises(ConfigError, match=r"only copy of rounds 1 to 7 .* cannot read \(it holds no round"):
            client.wait_for_copies()
        shutil.copytree(archive, copy)
        with pytest.raises(ConfigError, match=r"cannot read \(it holds another run"):
            client.wait_for_copies()


def test_moved_archive_is_adopted_whatever_its_name(tmp_path):
    """OTHER-1010"""
    with start_run(tmp_path / "run") as (cluster, client):
        train_rounds(cluster, 14)
        (tmp_path / "scratch").mkdir()
        (tmp_path / "latest").symlink_to("scratch")
        client.archive(tmp_path / "latest", keep_rounds=1)
        (tmp_path / "latest").unlink()
        client.get_model(2)
        (tmp_path / "scratch").rename(tmp_path / "durable")
        client.archive(tmp_path / "durable", keep_rounds=100)
        client.get_model(6)
        assert client.get_used_archive() == str(tmp_path / "durable")


def test_follower_waits_through_an_outage_after_the_final_round(tmp_path):
    """HANG-1010"""
    errors = [UnavailableError("no majority answers")]

    def wait_for_evaluations(record):
        if errors:
            raise errors.pop()

    with start_run(tmp_path / "run") as (cluster, client):
        train_rounds(cluster, 20)
        assert client.archive(tmp_path / "copy", follow=True, wait_for_evaluations=wait_for_evaluations).round == 20


@pytest.mark.parametrize("are_servers_stopped", [False, True])
def test_follower_ends_once_an_overdue_run_has_stopped_training(tmp_path, monkeypatch, are_servers_stopped):
    """HANG-1010"""
    with start_run(tmp_path / "run") as (cluster, client):
        train_rounds(cluster, 2)
        document = cluster.config.document
        replace(document, run=replace(document.run, finish_by=datetime.now(UTC))).save(cluster.config.path)
        run_after_passes(monkeypatch, cluster.stop if are_servers_stopped else lambda: None)
        wait_until(
            lambda: all(status and status.server_list.finish_by for status in client.get_replica_statuses().values())
        )
        with pytest.raises(OverdueError):
            client.archive(tmp_path / "copy", follow=True)
    assert read_json("verify", tmp_path / "copy")["round"] == 2


@pytest.mark.parametrize(
    "damage",
    [None, lambda text: "", lambda text: text.partition("[gate]")[0], lambda text: text.replace("0.99", "0.09")],
    ids=["deleted", "empty", "truncated", "changed"],
)
def test_archive_without_its_cluster_file_is_neither_verified_nor_exported(archive, tmp_path, damage):
    """WRONG-1011"""
    copy = tmp_path / "copy"
    with (archive / "cluster.toml").open("a") as file:
        file.write("\n[gate]\nmin_accuracy = 0.99\n")
    run_command("archive", archive, copy)
    path = copy / "cluster.toml"
    path.write_text(f'# A comment\n{path.read_text()}\n[[revoked]]\nhost = "gpu-1"\n')
    run_command("verify", copy)
    path.write_text(damage(path.read_text())) if damage else path.unlink()
    for arguments in [("verify", copy), ("export", copy, "-o", tmp_path / "model"), ("archive", copy, tmp_path / "b")]:
        with pytest.raises(IntegrityError, match=r"cluster\.toml is missing, damaged or edited"):
            run_command(*arguments)
    run_command("archive", archive, copy)
    run_command("verify", copy)


def test_archive_replaces_and_deletes_no_file_of_the_user_or_of_a_replica(archive, tmp_path):
    (archive / "cluster-file.baseline").write_text("the run's")
    replica = shutil.copytree(archive, tmp_path / "replica")
    (replica / "rounds" / "00000006.1-1.filter").touch()
    unstarted = tmp_path / "unstarted"
    run_command("archive", archive, unstarted)
    truncate_history(unstarted, -1)
    (unstarted / "archive.json").write_text('{"round":2,"model_hash":"of another run"}')
    for name in ("notes/rounds/draft.tmp", "versions/cluster-file.baseline"):
        (tmp_path / name).parent.mkdir(parents=True)
        (tmp_path / name).write_text("the user's")
    expected_files = read_files(tmp_path)
    for name in ("notes", "versions", "replica", "unstarted"):
        with contextlib.nullcontext() if name == "notes" else pytest.raises(ConfigError, match="choose an empty"):
            run_command("archive", archive, tmp_path / name)
    assert expected_files.items() <= read_files(tmp_path).items()
