"""ZODB databases on a test's cluster."""

import contextlib
from collections.abc import Callable
from typing import Any

import transaction
import ZODB
from cluster import Cluster, until, window

import winnow
from winnow_zodb import WinnowStorage


class Databases(contextlib.ExitStack[None]):
    """Begins with an empty root, and closes all that it has opened. Each storage has caches of its
    own, as another process's would."""

    def __init__(self, cluster: Cluster) -> None:
        super().__init__()
        self.cluster = cluster
        self.client = self.enter_context(cluster.client())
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

    def end_window_until(self, condition: Callable[[], object]) -> None:
        with window(self.client, 1):
            until(condition)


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
