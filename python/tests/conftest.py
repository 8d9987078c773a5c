import shutil
from collections.abc import Iterator

import pytest
from cluster import Cluster

import winnow


@pytest.fixture(scope="session")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    """Each test leaves it healthy."""
    with Cluster(tmp_path_factory.mktemp("cluster")) as started:
        yield started
    shutil.rmtree(started.folder)


@pytest.fixture
def client(cluster: Cluster) -> Iterator[winnow.Client]:
    with cluster.client() as connected:
        yield connected
