"""ZODB databases on a test's cluster."""

import contextlib
from collections.abc import Callable
from datetime import timedelta
from typing import Any

import transaction
import ZODB
from cluster import Cluster

import winnow
from winnow_zodb import WinnowStorage

# No stall outlasts it. A test that wants something reclaimed shortens it when it is ready.
LONG_WINDOW = timedelta(hours=1)


class Databases(contextlib.ExitStack[None]):
    """Begins with an empty root, and closes all that it has opened. Each storage has caches of its
    own, as another process's would."""

    def __init__(self, cluster: Cluster) -> None:
        super().__init__()
        self.cluster = cluster
        self.client = self.enter_context(cluster.client())
        self.client.operator.set_grace(LONG_WINDOW)
        self.emptied_at = self.client.transact(lambda it: it.write(winnow.ROOT, b"", [])).tid

    def storage(self, urls: str | None = None, **settings: Any) -> WinnowStorage:
        opened = WinnowStorage(
            urls or self.cluster.urls, self.cluster.application_token, **settings
        )
        self.callback(opened.close)
        return opened

    def db(self, urls: str | None = None, **settings: Any) -> Any:
        return self.enter_context(contextlib.closing(ZODB.DB(self.storage(urls, **settings))))

    def session(self, urls: str | None = None, **settings: Any) -> "Session":
        return Session(self.db(urls, **settings))

    def end_window(self, wait: Callable[[], None]) -> None:
        self.client.operator.set_grace(timedelta(milliseconds=200))
        wait()
        self.client.operator.set_grace(LONG_WINDOW)


class Session:
    """A connection with a transaction manager of its own."""

    def __init__(self, db: Any) -> None:
        self.db = db
        self.manager = transaction.TransactionManager()
        self.connection = db.open(self.manager)
        self.root = self.connection.root()

    def put(self, **items: object) -> None:
        with self.manager:
            self.root.update(items)


class Partner:
    """Another resource, which votes last. Like zope.sqlalchemy's, it does its work in its vote."""

    def __init__(self, in_vote: Callable[[], object]) -> None:
        self._in_vote = in_vote

    def sortKey(self) -> str:
        return "~partner"

    def tpc_vote(self, _: object) -> None:
        self._in_vote()

    def _nothing(self, _: object) -> None:
        pass

    abort = tpc_begin = commit = tpc_finish = tpc_abort = _nothing


def id_of(persistent: Any) -> int:
    return int.from_bytes(persistent._p_oid, "big")
