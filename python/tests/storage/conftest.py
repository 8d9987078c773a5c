from collections.abc import Iterator

import pytest
from cluster import Cluster

from storage.databases import Databases


@pytest.fixture
def databases(cluster: Cluster) -> Iterator[Databases]:
    with Databases(cluster) as opened:
        yield opened
