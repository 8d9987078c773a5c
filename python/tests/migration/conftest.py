import shutil
from collections.abc import Iterator
from pathlib import Path

import pytest
from cluster import Cluster


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    """A migration needs a new one."""
    with Cluster(tmp_path / "cluster", offset=300) as started:
        yield started
    shutil.rmtree(started.folder)
