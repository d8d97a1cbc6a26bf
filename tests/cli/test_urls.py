"""A URL is never a path. See journal/urls.md, and test_object_storage.py for the parameters that take one."""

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

URL = "unknown://models/night"
"""No file system has this scheme, so that a parameter which wrongly takes it contacts nothing."""
STORED_RUN = Path(__file__).parents[1] / "inspection" / "stored_run"


def list_path_parameters():
    """Yields each command's name, and the name of each of its parameters that is annotated as a path."""
    for command in app.registered_commands:
        hints = get_type_hints(command.callback)
        for name in inspect.signature(command.callback).parameters:
            if Path in (hints[name], *get_args(hints[name])) and name != "initial_model":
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


def test_refused_url_exits_with_2_and_does_not_print_its_password():
    result = run_pullpush("report", STORED_RUN, "--output", "unknown://user:secret@host/night", expected_code=2)
    assert "unknown:... is a URL" in result.stderr and "secret" not in result.stderr
    result = run_pullpush("archive", STORED_RUN, "unknown://user:secret@host/night", expected_code=2)
    assert "unknown://host/night cannot be opened" in result.stderr and "secret" not in result.stderr
    assert not os.listdir()


MALFORMED_URLS = [Path(URL), "cache::unknown://a", f" {URL}", "unknown:a/b", "me@host:a", f"out/{URL}", "memory://a"]


@pytest.mark.parametrize("url", [URL, "UNKNOWN://a/b", "file:///tmp/a", *MALFORMED_URLS])
def test_each_path_argument_of_the_api_refuses_a_url(url):
    tensors = {"weight": np.zeros(4, np.float32)}
    for function in (
        pullpush.load_worker_config,
        lambda path: pullpush.save_model(path, tensors),
        lambda path: pullpush.ArrayWorker(tensors, path, index=0),
        lambda path: next(pullpush.evaluate_commits(None, [], path)),
    ):
        with pytest.raises(pullpush.ConfigError, match="is a URL"):
            function(url)
    assert not os.listdir()


@pytest.mark.parametrize("url", [*MALFORMED_URLS, "zip://a::unknown://b/c.zip", "unknown://", f"{URL}?a=1", URL])
def test_archive_and_export_refuse_a_url_at_which_nothing_would_be_stored(url):
    with pullpush.Client(STORED_RUN) as client:
        for function in (pullpush.Client, client.archive, client.export):
            with pytest.raises(pullpush.ConfigError, match="cannot be opened" if url == URL else "is a URL"):
                function(url)
    assert not os.listdir()


def test_file_url_is_a_local_path(tmp_path):
    assert read_json("archive", STORED_RUN, f"file://{tmp_path}/copy")["path"] == str(tmp_path / "copy")
    assert read_json("verify", "copy")["is_final"]


@pytest.mark.parametrize("key", ["data_directory", "credentials_directory", "initial_model"])
def test_each_path_of_the_cluster_file_refuses_a_url(tmp_path, key):
    with pytest.raises(pullpush.ConfigError, match=f"run.{key}: unknown:... is a URL"):
        LocalCluster.create(tmp_path / "run", RunSettings(rounds=1, **{key: URL}), worker_count=1)
    assert not list(tmp_path.rglob("unknown:"))


def test_directory_that_an_earlier_release_wrote_for_a_url_opens_by_its_local_path():
    shutil.copytree(STORED_RUN, "s3://models/night")
    with pytest.raises(pullpush.ConfigError, match=r"write \./s3:"):
        run_command("verify", "s3:/models/night")
    assert read_json("archive", "./s3:/models/night", "./s3:/copy")["is_final"]


@pytest.mark.parametrize("text", ["runs/2030-01-31T06:00/model", "night:1", "/mnt/s3:/a", "a//b"])
def test_colon_in_a_path_is_no_url(text):
    assert parse_path(text) == Path(text)
