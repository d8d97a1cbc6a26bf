"""A checkpoint from round 2 resumes even if round 1 had a learning rate of 0."""

import numpy as np

from tests.cli.commands import run_pullpush
from tests.cli.test_run_identity import CHECKPOINT_SCRIPT, RUN_ARGUMENTS


def test_checkpoint_after_a_first_round_without_movement_resumes(tmp_path):
    script = CHECKPOINT_SCRIPT.replace("0.5 *", "0.1 * (current.number - 1) *")
    script = script.replace("pass", "raise pullpush.ConfigError('a bug')").replace("number == 3", "number == 2")
    (tmp_path / "train.py").write_text(script)
    run_pullpush(*RUN_ARGUMENTS, cwd=tmp_path, expected_code=2)
    assert "after round 1" in run_pullpush(*RUN_ARGUMENTS, cwd=tmp_path, expected_code=2).stderr
    np.save(tmp_path / "checkpoint.npy", 2 * np.load(tmp_path / "checkpoint.npy")[::-1])
    assert "no checkpoint of it" in run_pullpush(*RUN_ARGUMENTS, cwd=tmp_path, expected_code=2).stderr


def test_checkpoint_after_two_rounds_without_movement_resumes(tmp_path):
    script = CHECKPOINT_SCRIPT.replace("0.5 *", "0.1 * (current.number == 3) *")
    (tmp_path / "train.py").write_text(script.replace("pass", "raise pullpush.ConfigError('a bug')"))
    run_pullpush(*RUN_ARGUMENTS, cwd=tmp_path, expected_code=2)
    assert "after round 2" in run_pullpush(*RUN_ARGUMENTS, cwd=tmp_path, expected_code=2).stderr
    np.save(tmp_path / "checkpoint.npy", 1.1 * np.load(tmp_path / "checkpoint.npy"))
    assert "no checkpoint of it" in run_pullpush(*RUN_ARGUMENTS, cwd=tmp_path, expected_code=2).stderr
