import shutil
from collections.abc import Iterator

import pytest
from cluster import Cluster

from storage.databases import Databases


@pytest.fixture(scope="session")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    """ZODB ends relinking for good, so the client's tests cannot share this one."""
    with Cluster(tmp_path_factory.mktemp("storage"), offset=250) as started:
        yield started
    shutil.rmtree(started.folder)


@pytest.fixture
def databases(cluster: Cluster) -> Iterator[Databases]:
    with Databases(cluster) as opened:
        yield opened
