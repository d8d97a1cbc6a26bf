"""A URL is never a path. See journal/urls.md."""

import inspect
import os
import shutil
from pathlib import Path
from typing import get_args, get_type_hints

import numpy as np
import pytest
import typer

import pullpush
from pullpush.cli.main import app
from pullpush.config import RunSettings
from pullpush.launcher.local.local_cluster import LocalCluster
from pullpush.paths import parse_path
from tests.cli.commands import run_pullpush
from tests.inspection.commands import read_json, run_command

URL = "s3://models/night"
STORED_RUN = Path(__file__).parents[1] / "inspection" / "stored_run"


def list_path_parameters():
    """Yields each command's name, and the name of each of its parameters that is annotated as a path."""
    for command in app.registered_commands:
        hints = get_type_hints(command.callback)
        for name in inspect.signature(command.callback).parameters:
            if Path in (hints[name], *get_args(hints[name])):
                yield command.callback.__name__.replace("_", "-"), name


@pytest.fixture(autouse=True)
def working_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


@pytest.mark.parametrize(("command_name", "name"), list(list_path_parameters()))
def test_each_path_parameter_of_each_command_refuses_a_url(command_name, name):
    parameters = typer.main.get_command(app).commands[command_name].params
    (parameter,) = [parameter for parameter in parameters if parameter.name == name]
    arguments = [other for other in parameters if other.param_type_name == "argument"]
    words = ["first"] * arguments.index(parameter) if parameter in arguments else [parameter.opts[0]]
    with pytest.raises(pullpush.ConfigError, match="is a URL"):
        run_command(command_name, *words, URL)
    assert not os.listdir()


def test_archive_to_a_url_exits_with_2_and_does_not_print_its_password():
    result = run_pullpush("archive", STORED_RUN, "sftp://user:secret@host/night", expected_code=2)
    assert "sftp:... is a URL" in result.stderr and "secret" not in result.stderr
    assert not os.listdir()


@pytest.mark.parametrize(
    "url",
    [URL, Path(URL), "GS://a/b", "file:///tmp/a", "cache::s3://a", " s3://a", "s3:a/b", "me@host:a", "out/s3://a"],
)
def test_each_path_argument_of_the_api_refuses_a_url(url):
    tensors = {"weight": np.zeros(4, np.float32)}
    with pullpush.Client(STORED_RUN) as client:
        for function in (
            pullpush.Client,
            pullpush.load_worker_config,
            client.archive,
            client.export,
            lambda path: pullpush.save_model(path, tensors),
            lambda path: pullpush.ArrayWorker(tensors, path, index=0),
            lambda path: next(pullpush.evaluate_commits(None, [], path)),
        ):
            with pytest.raises(pullpush.ConfigError, match="is a URL"):
                function(url)
    assert not os.listdir()


@pytest.mark.parametrize("key", ["data_directory", "credentials_directory", "initial_model"])
def test_each_path_of_the_cluster_file_refuses_a_url(tmp_path, key):
    with pytest.raises(pullpush.ConfigError, match=f"run.{key}: s3:... is a URL"):
        LocalCluster.create(tmp_path / "run", RunSettings(rounds=1, **{key: URL}), worker_count=1)
    assert not list(tmp_path.rglob("s3:"))


def test_directory_that_an_earlier_release_wrote_for_a_url_opens_by_its_local_path():
    shutil.copytree(STORED_RUN, URL)
    with pytest.raises(pullpush.ConfigError, match=r"write \./s3:"):
        run_command("verify", URL)
    assert read_json("archive", "./s3:/models/night", "./s3:/copy")["is_final"]


@pytest.mark.parametrize("text", ["runs/2030-01-31T06:00/model", "night:1", "/mnt/s3:/a", "a//b"])
def test_colon_in_a_path_is_no_url(text):
    assert parse_path(text) == Path(text)
