"""`init --template` takes the cluster files that the released revisions wrote."""

import tarfile
from pathlib import Path

import pytest

from pullpush.config import Config
from tests.cli.commands import run_pullpush

ARCHIVES = sorted(Path(__file__).with_name("released_runs").glob("*.tar.xz"))


@pytest.mark.parametrize("archive_path", ARCHIVES, ids=lambda path: path.name.removesuffix(".tar.xz"))
def test_template_of_a_release_gives_a_run_on_other_hosts_with_todays_outer_step(tmp_path, archive_path):
    with tarfile.open(archive_path) as archive:
        archive.extractall(tmp_path / "earlier", filter="data")
    template, path = tmp_path / "earlier" / "cluster.toml", tmp_path / "next" / "cluster.toml"
    hosts = "--servers=a=127.0.0.2", "--workers=a=127.0.0.3,127.0.0.4", "--workers-per-host=1"
    model = template.with_name("initial.safetensors")
    run_pullpush("init", path, "--template", template, *hosts, "--initial-model", model)
    config = Config.load(path)
    assert (config.run.rounds, config.worker_hosts) == (Config.load(template).run.rounds, ["127.0.0.3", "127.0.0.4"])
    assert (config.algorithm.outer_rate, config.algorithm.batch_norm) == ("auto", "fleet")
    assert (path.parent / "bundles" / "127.0.0.3").is_dir()
