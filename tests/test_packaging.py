"""What pip is asked to install."""

import re
import tomllib
from pathlib import Path

import pytest
from packaging.requirements import Requirement

ROOT = Path(__file__).parents[1]


def test_version_is_the_newest_in_the_changelog():
    """WRONG-14: `pip install --upgrade` skips changes that have no version of their own."""
    version = tomllib.loads((ROOT / "pyproject.toml").read_text())["project"]["version"]
    newest, *earlier = re.findall(r"^## (.*)", (ROOT / "CHANGELOG.md").read_text(), re.MULTILINE)
    assert version == newest
    assert version not in earlier


@pytest.mark.parametrize(("python_version", "is_pinned"), [("3.11", True), ("3.14", True), ("3.15", False)])
def test_torch_is_pinned_only_where_that_release_has_a_wheel(python_version, is_pinned):
    """HANG-28"""
    requirement = Requirement(re.search(r"^TORCH := (.*)", (ROOT / "Makefile").read_text(), re.MULTILINE)[1])
    assert requirement.marker.evaluate({"python_version": python_version}) == is_pinned
