"""An archive says what produced its run, and holds no secret."""

import importlib.metadata
import json
import shlex

import blake3
import pytest

from pullpush.storage.provenance import record_provenance
from pullpush.storage.redaction import redact_command
from tests.inspection.commands import run_command


@pytest.mark.parametrize(
    ("command", "expected"),
    [
        ("train --hf-token example --lr 0.1", "train --hf-token *** --lr 0.1"),
        ("train '--db_password=two words'", "train --db_password=***"),
        ("env WANDB_API_KEY=example train logger.apiKey=example", "env WANDB_API_KEY=*** train logger.apiKey=***"),
        ("train s3://user:exam/p@le@bucket/data", "train s3://***@bucket/data"),
        ("train '--data=https://host/a?sig=example&b=1'", "train '--data=https://host/a?***'"),
        ("sh -c 'env SECRET=example train --token example -v'", "sh -c 'env SECRET=*** train --token *** -v'"),
        ("""train '{"password": "an example", "n": 1}'""", """train '{"password": ***, "n": 1}'"""),
        ("train -H 'Authorization: Bearer example'", "train -H 'Authorization: Bearer ***'"),
        ("train hf_ExampleExampleExample00", "train ***"),
        ("train --login value-from-environment", "train --login ***"),
    ],
)
def test_secrets_are_removed(command, expected, monkeypatch):
    monkeypatch.setenv("EXAMPLE_TOKEN", "value-from-environment")
    assert redact_command(shlex.split(command)) == shlex.split(expected)


def test_ordinary_arguments_are_kept():
    command = shlex.split(
        "python hf_trainer_with_a_long_name.py --max-tokens 512 --tokenizer bert --use-auth --lr=1e-3 "
        "--data s3://bucket/keys/train --keypoints 17 --model basic --depth 4"
    )
    assert redact_command(command) == command


def test_archive_records_each_launch(archive, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "model.yaml").write_text("depth: 3")
    for text in ("first", "first", "second"):
        (tmp_path / "train.py").write_text(text)
        record_provenance(archive, ["python", "-m", "train", "--config=model.yaml", "--token", "example"])
    run_command("archive", archive, tmp_path / "copy")
    release = importlib.metadata.version("pullpush")
    assert json.loads((tmp_path / "copy/archive.json").read_text())["release"] == release
    assert list(map(json.loads, (tmp_path / "copy/provenance.jsonl").read_text().splitlines())) == [
        {
            "release": release,
            "command": ["python", "-m", "train", "--config=model.yaml", "--token", "***"],
            "script_hashes": {
                "model.yaml": blake3.blake3(b"depth: 3").hexdigest(),
                "train.py": blake3.blake3(text).hexdigest(),
            },
        }
        for text in (b"first", b"second")
    ]


@pytest.mark.parametrize(
    "command",
    [
        ["--jwt", "EXAMPLE"],
        ["--slack-webhook=https://host/services/EXAMPLE"],
        ["--sas", "sv=2020&sig=EXAMPLE"],
        ["--pat", "github_pat_EXAMPLE0123456789"],
    ],
)
def test_credentials_of_common_services_are_removed(command):
    assert "EXAMPLE" not in " ".join(redact_command(command))
