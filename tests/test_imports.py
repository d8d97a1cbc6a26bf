"""Imports point one way, and the processes that need no torch never load it."""

import ast
import subprocess
import sys
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[1]
PACKAGE = ROOT / "src" / "pullpush"
LAYERS = [
    *("algorithm", "errors", "worker_status", "exit_codes", "logs", "files", "paths", "concurrency", "config"),
    *("file_versions", "host_state", "protocol", "revocation_files"),
    *("transport", "storage", "shuffle", "server", "worker", "client", "inspection", "launcher"),
    *("auditor", "demo", "cli"),
]
"""A module may import from its own layer and from earlier ones."""


def list_imports(path):
    """Returns the dotted names that a file imports, including those in functions and under TYPE_CHECKING."""
    names = []
    for node in ast.walk(ast.parse(path.read_bytes())):
        if isinstance(node, ast.Import):
            names += [alias.name for alias in node.names]
        elif isinstance(node, ast.ImportFrom):
            assert node.level == 0, f"{path} has a relative import"
            names += [f"{node.module}.{alias.name}" for alias in node.names]
    return names


def list_layer_files(layer):
    return [*PACKAGE.glob(f"{layer}.py"), *PACKAGE.glob(f"{layer}/**/*.py")]


def test_every_module_has_a_layer():
    layer_files = {path for layer in LAYERS for path in list_layer_files(layer)}
    assert set(PACKAGE.rglob("*.py")) - layer_files == {PACKAGE / "__init__.py"}


@pytest.mark.parametrize("layer", LAYERS)
def test_layer_imports_only_earlier_layers(layer):
    allowed_layers = LAYERS[: LAYERS.index(layer) + 1]
    violations = [
        f"{path.relative_to(PACKAGE)} imports {name}"
        for path in list_layer_files(layer)
        for name in list_imports(path)
        if name.startswith("pullpush.") and name.split(".")[1] not in allowed_layers
    ]
    assert violations == []


def test_servers_client_and_array_worker_do_not_load_torch():
    """Also loads the modules that they import inside functions."""
    paths = [path for layer in LAYERS[: LAYERS.index("worker")] for path in list_layer_files(layer)]
    paths += [*list_layer_files("client"), PACKAGE / "worker" / "array_worker.py"]
    assert [path for path in paths if any(name.split(".")[0] == "torch" for name in list_imports(path))] == []
    modules = [".".join(path.relative_to(PACKAGE.parent).with_suffix("").parts) for path in paths]
    imports = [f"import {module}" for module in modules if not module.endswith(("__init__", "__main__"))]
    code = "\n".join([*imports, "import sys", "assert 'torch' not in sys.modules"])
    subprocess.run([sys.executable, "-c", code], check=True)


@pytest.mark.parametrize(
    ("directory", "forbidden_packages"),
    [
        ("src", {"tests", "benchmarks", "harness"}),
        ("harness", {"tests", "benchmarks"}),
        ("tests", {"benchmarks"}),
        ("benchmarks", {"tests"}),
    ],
)
def test_tests_and_benchmarks_share_only_the_harness(directory, forbidden_packages):
    violations = [
        f"{path.relative_to(ROOT)} imports {name}"
        for path in (ROOT / directory).rglob("*.py")
        for name in list_imports(path)
        if name.split(".")[0] in forbidden_packages
    ]
    assert violations == []
