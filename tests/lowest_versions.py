"""Prints pip constraints that pin each dependency in pyproject.toml to its lower bound, for `make test-lowest`."""

import tomllib
from pathlib import Path

from packaging.requirements import Requirement


def list_lowest_versions():
    project = tomllib.loads((Path(__file__).parent.parent / "pyproject.toml").read_text())["project"]
    for requirement in map(Requirement, project["dependencies"] + project["optional-dependencies"]["train"]):
        (bound,) = (specifier.version for specifier in requirement.specifier if specifier.operator == ">=")
        if requirement.name != "torch":  # The Makefile chooses it, since PyPI has only builds of several GB.
            yield f"{requirement.name}=={bound}"


if __name__ == "__main__":
    print(*list_lowest_versions(), sep="\n")
