"""While no replica answers, a run's directory states a head only if that is final. WRONG-27."""

import shutil

import pytest

import pullpush
from pullpush.errors import UnavailableError
from tests.inspection.commands import read_json, run_command
from tests.inspection.test_local_directories import create_stopped_run


@pytest.fixture
def run(archive, tmp_path):
    """A run that stopped at round 5 of 6. Nothing shows whether it went on in a copy."""
    directory = create_stopped_run(tmp_path / "run", archive, [5] * 3)
    for name in ("credentials", "data"):
        (directory / name / "run.id").write_text("first")
    return directory


def test_unfinished_directory_serves_its_rounds_but_no_head(run, tmp_path):
    path = tmp_path / "model.safetensors"
    with pullpush.Client(run / "cluster.toml", timeout_seconds=0) as client:
        for _ in range(2):  # A read by number must not make its round the head.
            reads = (client.get_head, client.get_model, client.get_records, lambda: client.export(path))
            for read in (*reads, lambda: client.get_model(6)):
                with pytest.raises(UnavailableError, match=r"may have later rounds.*--round 5"):
                    read()
            assert client.export(path, 5).round == 5
        assert next(client.follow_commits(5)).round == 5
        assert len(client.get_timings()) >= 5


def test_commands_that_cover_the_stored_rounds_say_that_there_may_be_later_ones(run, tmp_path, caplog):
    page = tmp_path / "report.html"
    for arguments in [("verify", run), ("archive", run, tmp_path / "copy"), ("log", run), ("report", run, "-o", page)]:
        caplog.clear()
        assert '": 5' in run_command(*arguments, "--json"), arguments
        assert "Any rounds after 5 are left out" in caplog.text, arguments
    assert "may have rounds after round 5" in page.read_text()
    status = read_json("status", run)
    assert (status["round"], status["may_have_later_rounds"]) == (5, True)
    assert "the run may have later rounds" in run_command("status", run)
    assert "pullpush_round " not in run_command("metrics", run)


def test_final_round_is_the_head_of_any_copy(archive, tmp_path, caplog):
    copy = shutil.copytree(create_stopped_run(tmp_path / "run", archive, [6] * 3), tmp_path / "copy")
    assert read_json("export", copy, "-o", tmp_path / "model.safetensors")["round"] == 6
    assert read_json("verify", copy)["is_final"] and not caplog.text
    assert not read_json("status", copy)["may_have_later_rounds"]


def test_directory_of_one_replica_is_archived_but_needs_a_round_for_an_export(run, tmp_path):
    directory = run / "data" / "replica-0"
    (directory / "rounds" / "00000005.1-a.filter").touch()
    with pytest.raises(UnavailableError, match="--round 5"):
        run_command("export", directory, "-o", tmp_path / "model.safetensors")
    assert read_json("archive", directory, tmp_path / "copy")["round"] == 5


def test_directory_of_another_run_is_not_read(run):
    (run / "credentials" / "run.id").write_text("second")
    with (
        pullpush.Client(run / "cluster.toml", timeout_seconds=0) as client,
        pytest.raises(UnavailableError, match=r"another run\.id"),
    ):
        client.get_model(0)
