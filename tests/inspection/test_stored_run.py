"""The inspection commands on an archive that format version 1 wrote. Every later release must replay it exactly."""

import importlib.metadata
import json
import shutil

import pytest
import safetensors.torch
import torch

import pullpush
from harness.torch_training import create_batches, create_classifier
from pullpush.errors import ConfigError, IntegrityError, UnavailableError
from pullpush.inspection.run_files import RunFiles
from pullpush.inspection.summary import write_run_outputs
from tests.inspection.commands import read_json, run_command
from tests.inspection.create_stored_run import ABSENT_WORKER, ATTACKER, create_model

FINAL_HASH = "2f73b507dfc4879fa6d8026da1b4eef35e132597884da76c38f518a3d276e3f6"


def test_replay_reproduces_every_hash(archive):
    assert read_json("verify", archive) == {"round": 6, "model_hash": FINAL_HASH, "is_final": True}


@pytest.mark.parametrize("pattern", ["*2.record", "*3.*.aggregate", "*0.*.snapshot0", "*4.*.snapshot1"])
def test_verify_finds_a_flipped_bit(archive, pattern):
    (path,) = archive.glob(f"rounds/{pattern}")
    content = bytearray(path.read_bytes())
    content[len(content) // 2] ^= 1
    path.write_bytes(content)
    with pytest.raises(IntegrityError, match=path.name):
        run_command("verify", archive)


def test_export_of_any_round_loads_strictly(archive, tmp_path):
    hashes = [
        json.loads(line)["model_hash"] for line in run_command("log", archive, "--first=0", "--json").splitlines()
    ]
    path = tmp_path / "model.safetensors"
    for round_number in (0, 5):
        assert read_json("export", archive, "-o", path, "--round", round_number)["model_hash"] == hashes[round_number]
        create_model().load_state_dict(safetensors.torch.load_file(path), strict=True)
    assert len(set(hashes)) == 7


def test_status_and_log_name_the_workers_that_are_left_out(archive):
    status = read_json("status", archive)
    assert (status["state"], status["round"], status["model_hash"]) == ("finished", 6, FINAL_HASH)
    assert status["left_out_workers"] == [
        {"worker": ATTACKER, "site": "a", "reason": "filtered"},
        {"worker": ABSENT_WORKER, "site": "b", "reason": "absent"},
    ]
    assert "site b: the model is not learning from worker 11 (absent" in run_command("status", archive)
    assert "10 contributors; filtered: #0" in run_command("log", archive, "--follow").splitlines()[0]


def test_run_outputs_form_a_chain_and_account_for_all_time(archive):
    with pullpush.Client(archive) as client:
        summary = write_run_outputs(client, archive, {"attackers": [0]})
    assert json.loads((archive / "summary.json").read_text()) == summary
    rounds = [json.loads(line) for line in (archive / "rounds.jsonl").read_text().splitlines()]
    assert [line["round"] for line in rounds] == [1, 2, 3, 4, 5, 6]
    assert [line["parent_hash"] for line in rounds[1:]] == [line["model_hash"] for line in rounds[:-1]]
    assert all(len(line["contributors"]) >= summary["quorum"] == 9 for line in rounds)
    assert sum(summary["machine_seconds"].values()) == pytest.approx(12 * summary["wall_seconds"])
    assert 0 < summary["utilization"] < 10 / 12
    assert 0 < summary["sync_seconds_median"] <= summary["sync_seconds_p99"]
    assert summary["accuracy"] > 0.9
    assert summary["attackers"] == [0]


def test_evaluator_agrees_with_a_direct_computation(archive, tmp_path):
    inputs, labels = map(torch.cat, zip(*create_batches(5), strict=True))
    inputs = inputs[labels != 2] + torch.randn(8) * 2
    labels = labels[labels != 2]
    loader = list(zip(inputs.split(50), labels.split(50), strict=True))
    (evaluation,) = pullpush.evaluate_commits(create_model(), loader, archive)
    model = create_model().eval()
    run_command("export", archive, "--round", evaluation.round, "-o", tmp_path / "model.safetensors")
    model.load_state_dict(safetensors.torch.load_file(tmp_path / "model.safetensors"))
    is_correct = (model(inputs).argmax(1) == labels).double()
    assert evaluation.accuracy == pytest.approx(is_correct.mean().item())
    assert evaluation.class_accuracies == [
        None if label == 2 else pytest.approx(is_correct[labels == label].mean().item()) for label in range(4)
    ]
    assert read_json("status", archive)["accuracy"] == evaluation.accuracy
    with pytest.raises(ConfigError, match="this model differs from the run's"):
        next(pullpush.evaluate_commits(create_classifier(), loader, archive))
    with pytest.raises(ConfigError, match="held-out loader gave no batch"):
        next(pullpush.evaluate_commits(create_model(), [], archive))


def test_torn_evaluations_and_those_of_another_run_are_ignored(archive):
    files = RunFiles.locate(archive)
    expected = read_json("status", archive)["accuracy"]
    with files.evaluations_file.open("a") as file:
        file.write('{"round": 6, "model_hash": "other", "accuracy": 0.1}\n{"round": 6, "model_h')
    assert read_json("status", archive)["accuracy"] == expected
    (evaluation,) = pullpush.evaluate_commits(create_model(), [(torch.zeros(4, 8), torch.arange(4))], archive)
    assert read_json("status", archive)["accuracy"] == evaluation.accuracy == 0.25


def test_report_works_with_nothing_but_the_rounds(archive, tmp_path):
    complete = tmp_path / "complete.html"
    bare = tmp_path / "bare.html"
    run_command("report", archive, "-o", complete)
    for name in ("cluster.toml", "evaluations.jsonl", "timings.jsonl"):
        (archive / name).unlink()
    assert read_json("report", archive, "-o", bare)["sync_seconds_median"] is None
    assert [page.read_text().count("<img") for page in (complete, bare)] == [7, 3]
    assert FINAL_HASH in bare.read_text()


def test_archive_is_extended_and_never_mixed_with_a_run_directory(archive, tmp_path):
    copy = tmp_path / "copy"
    run_command("archive", archive, copy)
    for path in copy.glob("rounds/*[56].record"):
        path.unlink()
    with pytest.raises(IntegrityError, match="ends at round 4 of 6"):
        run_command("status", copy)
    (copy / "archive.json").unlink()
    assert read_json("status", copy)["state"] == "archived"
    run_command("archive", archive, copy)
    assert read_json("status", copy) == read_json("status", archive)
    shutil.rmtree(copy / "rounds")
    with pytest.raises(ConfigError, match="is the output directory of a run"):
        run_command("archive", archive, copy)


def test_output_replaces_only_a_file_of_its_own_kind(archive, tmp_path):
    outputs = {"export": tmp_path / "model", "report": tmp_path / "page"}
    for command, path in [*outputs.items()] * 2:
        run_command(command, archive, "-o", path)
    for command, path in [("export", archive / "cluster.toml"), ("report", outputs["export"])]:
        content = path.read_bytes()
        with pytest.raises(ConfigError, match="is not replaced"):
            run_command(command, archive, "-o", path)
        assert path.read_bytes() == content


def test_report_keeps_another_page(archive, tmp_path):
    path = tmp_path / "report.html"
    page = "<!doctype html>\n<title>pullpush run 0123456789abcdef</title>"
    path.write_text(page)
    with pytest.raises(ConfigError, match="is not replaced"):
        run_command("report", archive, "-o", path)
    assert path.read_text() == page
    run_command("report", archive, "-o", path, "--overwrite")
    assert FINAL_HASH in path.read_text()


@pytest.mark.parametrize("name", ["model.safetensors", "rounds.jsonl", "summary.json"])
def test_run_outputs_replace_only_those_of_the_same_run(archive, name):
    with pullpush.Client(archive) as client:
        assert write_run_outputs(client, archive, {}) == write_run_outputs(client, archive, {})
        for content in ('{"model_hash": "other"}\n', "notes"):
            (archive / name).write_text(content)
            with pytest.raises(ConfigError, match=f"{name} .* is not replaced"):
                write_run_outputs(client, archive, {})
            assert (archive / name).read_text() == content


def test_version_is_that_of_the_package():
    assert run_command("--version") == f"pullpush {importlib.metadata.version('pullpush')}\n"


def test_bad_arguments_name_their_cause(archive, tmp_path):
    for arguments, error, message in [
        (("status", tmp_path), ConfigError, "has no cluster.toml and is not an archive"),
        (("log", tmp_path / "missing.toml"), ConfigError, "No such file"),
        (("export", archive, "--round", 7), ConfigError, "the rounds are 0 to 6"),
        (("export", archive, "-o", tmp_path / "missing" / "model"), ConfigError, "cannot be written"),
        (("report", archive, "-o", tmp_path), ConfigError, "is not a report of this run"),
        (("revoke", archive, 1), UnavailableError, "is an archive"),
    ]:
        with pytest.raises(error, match=message):
            run_command(*arguments)
