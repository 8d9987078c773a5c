from collections.abc import Iterator
from datetime import timedelta

import pytest
from cluster import GRACE_SECONDS, Cluster

from storage.databases import Databases


@pytest.fixture(scope="package", autouse=True)
def _restore_window(cluster: Cluster) -> Iterator[None]:
    yield
    with cluster.client() as client:
        client.operator.set_grace(timedelta(seconds=GRACE_SECONDS))


@pytest.fixture
def databases(cluster: Cluster) -> Iterator[Databases]:
    with Databases(cluster) as opened:
        yield opened
