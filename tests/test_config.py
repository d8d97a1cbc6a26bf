"""Cluster files as people save and mistype them. The sample is the one in the docs."""

import pytest

from pullpush.config import Config
from pullpush.errors import ConfigError
from tests.manual import read_snippets

(SAMPLE,) = read_snippets("configuration.md", "toml")


def test_byte_order_mark_and_crlf_change_nothing(tmp_path):
    (tmp_path / "clean.toml").write_text(SAMPLE)
    (tmp_path / "mon été.toml").write_text(SAMPLE, "utf-8-sig", newline="\r\n")
    assert Config.load(tmp_path / "mon été.toml").document == Config.load(tmp_path / "clean.toml").document


@pytest.mark.parametrize(
    ("old", "new", "expected_pattern"),
    [
        (SAMPLE, "", "copy the whole bundle again"),
        ("= 600", "=\u00a0600", r"line 2.*rounds =\\xa0600"),
        ("rounds =", "round =", "`run`; did you mean `rounds`"),
        ("= 600", '= "600"', "`run.rounds`; remove the quotes"),
        ("rule =", 'outer_rate = "1.0"\nrule =', '`algorithm.outer_rate`; use a number without quotes, or "auto"'),
        ("rule =", 'second_moment = "outputs"\nrule =', "`algorithm.second_moment`; did you mean `output`"),
        ("spectral", "SPECTRAL", "`algorithm.rule`; did you mean `spectral`"),
        ('rule = "spectral"', "upload_bits = 16", "upload_bits`; use one of 4, 8, 32"),
        ('rule = "spectral"', 'batch_norm = "frozen"', "batch_norm`; use one of fleet, local"),
        ('"replica"', '"replicas"', r"servers\[2\].role`; did you mean `replica`"),
        ("+01:00", "", "finish_by`; write it with its UTC offset"),
        ('"a"', '"Site A"', r"servers\[0\].site`; use 1 to 50 lowercase"),
        ('"a"', "1", "site`; put the value in quotes"),
        ("[[workers]]", "[workers]", r"as \[\[servers\]\] or \[\[workers\]\]"),
        ('"server-a"', '"server-a:7400"', r"servers\[0\].host = .*with no port"),
        *(
            ('"server-a"', f'"{host}"', r"servers\[0\].host = .*use a host name or an IP address")
            for host in ("server-d..invalid", "a" * 64, "a." * 130 + "a", "1:2:3", "10.0.0.256", "10.0..1", "10.1")
        ),
        ('"replica-0"', '"replica-0\\n"', r"servers\[2\].name`; use 1 to 50 lowercase"),
        ('"a"', '"a\\n"', r"servers\[0\].site`; use 1 to 50 lowercase"),
        ('"gpu-a1"', '""', r"workers\[0\].host = '' is not a host name"),
        ('"gpu-a1"', '"gpu-a1\\n"', r"workers\[0\].host = .* is not a host name"),
        ("port = 7400", 'port = 7400\nlisten_host = ""', r"servers\[0\].listen_host = ''"),
        ("local_steps = 500", 'data_directory = ""', "run.data_directory = ''"),
        ("local_steps = 500", "revoked_workers = [2]", "the worker indices are 0 to 1"),
        ("local_steps = 500", "revoked_workers = [1]", "leaves 1 workers for a quorum of 2"),
        ("7401", "7400", "each needs its own"),
        ("local_steps = 500", "quorum = 3", "run.quorum = 3 exceeds the 2 workers"),
        ("count = 2", "count = 5000", r"<= 4096 - at `workers\[0\].count`"),
    ],
)
def test_mistake_is_refused_with_the_file_the_field_and_a_suggestion(tmp_path, old, new, expected_pattern):
    (tmp_path / "cluster.toml").write_text(SAMPLE.replace(old, new))
    with pytest.raises(ConfigError, match=f"cluster.toml.*{expected_pattern}"):
        Config.load(tmp_path / "cluster.toml")


@pytest.mark.parametrize(("fraction", "expected"), [("0.5", "fleet"), ("1", "local"), ("1.0", "local")])
def test_stored_cluster_file_with_freeze_batch_norm_at_opens(tmp_path, fraction, expected):
    (tmp_path / "cluster.toml").write_text(SAMPLE.replace('rule = "spectral"', f"freeze_batch_norm_at = {fraction}"))
    assert Config.load(tmp_path / "cluster.toml").algorithm.batch_norm == expected


@pytest.mark.parametrize("host", ["a", "node_1.example.invalid.", "a" * 63 + ".invalid", "10.0.0.1", "::1", "1a.b2"])
def test_valid_server_host_is_accepted(tmp_path, host):
    (tmp_path / "cluster.toml").write_text(SAMPLE.replace('"server-a"', f'"{host}"'))
    assert Config.load(tmp_path / "cluster.toml").document.servers[0].host == host
