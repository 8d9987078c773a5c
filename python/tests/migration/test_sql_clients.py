"""The clients of a RelStorage on a PostgreSQL server."""

import os
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path

import pytest
import ZODB.config

from winnow_zodb.migrate._opening import open_source

pytestmark = pytest.mark.filterwarnings("ignore::ResourceWarning", "ignore::DeprecationWarning")


@pytest.fixture
def postgres() -> Iterator[str]:
    """The DSN of a new server. It refuses to run as root."""
    program = max(Path("/usr/lib/postgresql").glob("*/bin/pg_ctl"))
    user = None if os.geteuid() else "nobody"
    with tempfile.TemporaryDirectory() as home:
        Path(home).chmod(0o777)

        def control(*words: str) -> None:
            subprocess.run([program, "-sD", "data", *words], cwd=home, user=user, check=True)

        control("init", "-o", "--auth=trust --username=zope --no-sync")
        control("start", "-t", "600", "-l", "log", "-o", f"-F -h '' -k {home}")
        try:
            yield f"host={home} user=zope dbname=postgres"
        finally:
            control("stop", "-m", "immediate")


def test_an_idle_client_is_seen_until_it_leaves(postgres: str, tmp_path: Path) -> None:
    section = (
        f"%import relstorage\n<relstorage>\n<postgresql>\ndsn {postgres}\n</postgresql>\n"
        "</relstorage>\n"
    )
    (path := tmp_path / "zope.conf").write_text(section)

    def is_in_use() -> bool:
        with open_source(path, None, tmp_path / "downloads") as source:
            return source.is_open_elsewhere()

    site = ZODB.DB(ZODB.config.storageFromString(section))
    assert is_in_use()
    site.close()
    assert not is_in_use()
