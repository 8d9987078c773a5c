"""The package as its users get it, outside the checkout."""

import os
import re
import shutil
import sys
from pathlib import Path

import pytest
from cluster import CHECKOUT, Cluster, run

PROTOS = "client/src/main/protobuf"


@pytest.fixture
def sources(tmp_path: Path) -> Path:
    """What a clone has, with the changes that are not yet committed."""
    for name in "python", PROTOS:
        shutil.copytree(CHECKOUT / name, tmp_path / "sources" / name)
    git = "git", "-C", tmp_path / "sources", "-c", "user.name=a", "-c", "user.email=a@example.org"
    for words in ["init"], ["add", "."], ["commit", "-m", "a"], ["clean", "-fdx"]:
        run(*git, *words)
    return tmp_path / "sources"


def install(folder: Path, *what: object) -> Path:
    run(sys.executable, "-m", "venv", folder / "venv")
    run(folder / "venv/bin/pip", "install", *what)
    return folder / "venv/bin/python"


def assert_has_the_section_and_the_command(python: Path) -> None:
    section = "%import winnow_zodb\n<winnow/>"
    program = f"import ZODB.config; ZODB.config.storageFromString({section!r})"
    with pytest.raises(AssertionError, match="<winnow> needs 'cluster'"):
        run(python, "-c", program, cwd=python.parent)
    assert "--finish" in run(python.with_name("winnow-zodb-migrate"), "--help")


def test_the_manual_runs_from_a_wheel_on_the_oldest_protobuf(
    cluster: Cluster, sources: Path, tmp_path: Path
) -> None:
    run(sys.executable, "-m", "pip", "wheel", "--no-deps", "-w", tmp_path, sources / "python")
    shutil.rmtree(sources)
    (wheel,) = tmp_path.glob("*.whl")
    python = install(tmp_path, wheel, "protobuf==4.25.*")
    manual = (CHECKOUT / "docs/applications.md").read_text()
    program = "".join(re.findall(r"```python\n(.*?)```", manual, re.DOTALL))
    (tmp_path / "manual.py").write_text(program.replace("~/winnow-data", str(cluster.folder)))

    assert "Hello" in run(python, "manual.py", cwd=tmp_path)
    run(sys.executable, "-m", "mypy", "--strict", "manual.py", cwd=tmp_path)

    run(python.with_name("pip"), "install", f"{wheel}[zodb]")
    assert_has_the_section_and_the_command(python)


def test_one_from_git_does_not_hide_stubs_for_the_stock_grpc_library(
    cluster: Cluster, sources: Path, tmp_path: Path
) -> None:
    package = f"winnowdb[zodb] @ git+file://localhost{sources}#subdirectory=python"
    python = install(tmp_path, package, "grpcio-tools")
    outputs = "--python_out=.", "--grpc_python_out=."
    protoc = python, "-m", "grpc_tools.protoc", f"-I{sources / PROTOS}", *outputs
    run(*protoc, "winnow/v1/winnow.proto", cwd=tmp_path)
    environment = {**os.environ, "PYTHONPATH": str(tmp_path), "WINNOW_TOKEN": cluster.token}
    example = CHECKOUT / "examples/python/documents.py"

    run(python, "-c", "from winnow import Client", cwd=tmp_path)
    assert_has_the_section_and_the_command(python)
    assert "says Hello" in run(python, example, f"127.0.0.1:{cluster.ports[0]}", env=environment)
