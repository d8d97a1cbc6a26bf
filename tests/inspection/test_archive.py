"""An archive is either complete or reported as incomplete, and a second `archive` repairs it."""

import os
import shutil

import pytest

import pullpush
from pullpush.errors import ConfigError, IntegrityError
from pullpush.storage.store import Store
from tests.inspection.commands import read_json, run_command
from tests.inspection.histories import fork_history, read_files, read_records, truncate_history


@pytest.mark.parametrize("interrupted_round", [1, 6])
def test_interrupted_archive_is_refused_until_it_is_completed(archive, tmp_path, monkeypatch, interrupted_round):
    copy = tmp_path / "copy"
    write_record = Store.write_record

    def write_or_fail(store, record):
        if record.round == interrupted_round:
            raise OSError(28, "No space left on device")
        write_record(store, record)

    with monkeypatch.context() as patch:
        patch.setattr(Store, "write_record", write_or_fail)
        with pytest.raises(ConfigError, match="No space left"):
            run_command("archive", archive, copy)
    model = tmp_path / "model.safetensors"
    for arguments in [("verify", copy), ("export", copy, "-o", model), ("archive", copy, tmp_path / "other")]:
        with pytest.raises(IntegrityError, match=f"ends at round {interrupted_round - 1} of 6"):
            run_command(*arguments)
    assert read_json("export", copy, "-o", model, "--round", interrupted_round - 1)["round"] == interrupted_round - 1
    run_command("archive", archive, copy)
    assert read_json("verify", copy) == read_json("verify", archive)


def test_archive_of_an_unfinished_run_verifies_and_says_so(archive, tmp_path):
    assert "not finished" not in run_command("verify", archive)
    truncate_history(archive, 4)
    run_command("verify", archive, "--last-round", 4)
    copy = tmp_path / "copy"
    for arguments in [("verify", archive), ("archive", archive, copy), ("verify", copy)]:
        assert "the run had not finished at round 4" in run_command(*arguments)
        assert read_json(*arguments)["is_final"] is False


@pytest.mark.parametrize("are_timings_newer", [False, True])
@pytest.mark.parametrize("timed_round_count", [0, 2, 4, 6])
def test_unfinished_archive_without_an_index_opens_but_fails_verification(
    archive, tmp_path, timed_round_count, are_timings_newer
):
    """LOSS-11: neither the timings nor a modification time can prove it complete."""
    truncate_history(archive, 4)
    store = Store(archive)
    store.write_timings(store.read_timings()[:timed_round_count])
    os.utime(store.rounds_directory if are_timings_newer else archive / "timings.jsonl", (1, 1))
    model = tmp_path / "model.safetensors"
    for arguments in [("verify", archive), ("export", archive, "-o", model), ("archive", archive, tmp_path / "copy")]:
        with pytest.raises(IntegrityError, match=r"may be incomplete: its last round, 4,.*verify --last-round"):
            run_command(*arguments)
    assert read_json("status", archive)["round"] == 4
    assert read_json("export", archive, "-o", model, "--round", 4)["round"] == 4


def test_last_round_writes_an_index_only_if_the_intact_rounds_end_there(archive):
    truncate_history(archive, 4)
    with pytest.raises(IntegrityError, match="end at round 4, expected 6"):
        run_command("verify", archive, "--last-round", 6)
    with pytest.raises(ConfigError, match="end at round 4, expected 3"):
        run_command("verify", archive, "--last-round", 3)
    (path,) = archive.glob("rounds/*3.*.aggregate")
    hidden_path = path.rename(archive / "hidden")
    with pytest.raises(IntegrityError, match="aggregate"):
        run_command("verify", archive, "--last-round", 4)
    assert not (archive / "archive.json").exists()
    hidden_path.rename(path)
    assert read_json("verify", archive, "--last-round", 4) == read_json("verify", archive)
    truncate_history(archive, 3)
    with pytest.raises(IntegrityError, match="ends at round 3 of 4"):
        run_command("verify", archive, "--last-round", 3)


@pytest.mark.parametrize("is_deleted", [False, True])
@pytest.mark.parametrize("pattern", ["*0.record", "*6.record", "*3.*.aggregate", "*0.*.snapshot2", "*4.*.snapshot1"])
def test_second_archive_repairs_a_damaged_file(archive, tmp_path, pattern, is_deleted):
    copy = tmp_path / "copy"
    run_command("archive", archive, copy)
    expected_files = read_files(copy)
    (path,) = copy.glob(f"rounds/{pattern}")
    if is_deleted:
        path.unlink()
    else:
        content = bytearray(path.read_bytes())
        content[-1] ^= 1
        path.write_bytes(content)
    with pytest.raises(IntegrityError):
        run_command("verify", copy)
    run_command("archive", archive, copy)
    assert read_files(copy) == expected_files


def test_second_archive_repairs_the_index_and_keeps_the_evaluations(archive, tmp_path):
    copy = tmp_path / "copy"
    run_command("archive", archive, copy)
    with (copy / "evaluations.jsonl").open("a") as file:
        file.write('{"round":6,"model_hash":"hash","accuracy":0.5}\n')
    expected_files = read_files(copy)
    (copy / "archive.json").write_text("{")
    with pytest.raises(IntegrityError, match=r"archive\.json is damaged"):
        run_command("verify", copy)
    run_command("archive", archive, copy)
    assert read_files(copy) == expected_files


def test_damaged_record_leaves_the_other_rounds_exportable(archive, tmp_path):
    (archive / "rounds" / "00000003.record").unlink()
    assert read_json("export", archive, "-o", tmp_path / "older", "--round", 2)["round"] == 2
    assert read_json("export", archive, "-o", tmp_path / "newest")["round"] == 6


def test_archive_changes_no_other_directory(archive, tmp_path):
    fork = tmp_path / "fork"
    run_command("archive", archive, fork)
    fork_history(fork, read_records(fork), 3)
    (fork / "rounds" / "00000006.record").write_bytes(b"damaged")
    unrelated = tmp_path / "unrelated"
    unrelated.mkdir()
    (unrelated / "evaluations.jsonl").write_text("results\n")
    expected_files = read_files(tmp_path)
    with pullpush.Client(archive) as client:
        for directory, message in [(fork, "round 3 differs"), (unrelated, "not an archive"), (archive, "read from")]:
            with pytest.raises(ConfigError, match=message):
                client.archive(directory)
    assert read_files(tmp_path) == expected_files


def test_rounds_that_remain_from_another_archive_are_not_exported(archive, tmp_path):
    shorter, model = tmp_path / "shorter", tmp_path / "model.safetensors"
    other = shutil.copytree(archive, tmp_path / "other")
    truncate_history(other, 2)
    Store(other).write_timings(Store(other).read_timings()[:2])
    run_command("verify", other, "--last-round", 2)
    run_command("archive", other, shorter)
    shutil.copytree(shorter, archive, dirs_exist_ok=True)
    assert read_json("export", archive, "-o", model)["round"] == 6  # An earlier copy of the same history is harmless.
    model.unlink()
    fork_history(shorter, read_records(shorter), 1)
    shutil.copytree(shorter, archive, dirs_exist_ok=True)
    for options in ([], ["--round", 6]):
        with pytest.raises(IntegrityError, match=r"round 3 does not follow that of round 2.*another archive"):
            run_command("export", archive, "-o", model, *options)
    assert read_json("export", archive, "-o", model, "--round", 2)["round"] == 2
