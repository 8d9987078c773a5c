import shutil
from collections.abc import Iterator

import pytest
from cluster import Cluster

import winnow


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--share", default="1/1", metavar="I/N", help="runs the Ith of N shares")


def pytest_collection_modifyitems(config: pytest.Config, items: list[pytest.Item]) -> None:
    """Deals the tests out in turn, since the slow ones are mostly neighbours."""
    share, shares = map(int, config.getoption("--share").split("/"))
    if not 1 <= share <= shares:
        raise pytest.UsageError("--share takes I/N, with I from 1 to N")
    items[:] = items[share - 1 :: shares]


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
