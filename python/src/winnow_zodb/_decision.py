"""Makes the databases of one transaction end alike.

ZODB finishes them in turn. After an exception it aborts them all, even if one has committed, and
nothing records what it had decided. So the outcome of the first database to finish is the decision,
and the others follow that, whichever way ZODB ends them.
"""

import functools
import threading
import time
import weakref
from collections.abc import Callable
from typing import Any

from ZODB.Connection import Connection

_open: "weakref.WeakValueDictionary[tuple[int, int], Decision]" = weakref.WeakValueDictionary()


class Decision:
    def __init__(self, shared: object) -> None:
        self._shared = shared  # Its id must not be given to another object.
        self._key = _key_of(shared)
        self.began = time.time()
        self.databases = 0
        self.first: Callable[[], object] | None = None
        """Tells whether the first database has committed. It may wait."""

    @staticmethod
    def join(transaction: Any) -> "Decision":
        """Each storage gets a copy of the transaction's metadata. All copies share one dict."""
        new = Decision(transaction.extension)
        decision = _open.setdefault(new._key, new)
        decision.databases += 1
        return decision

    def close(self) -> None:
        """No database can join once one begins to end, and the dict may then be used again."""
        if _open.get(self._key) is self:
            del _open[self._key]


def follow_other_storages() -> None:
    """Most other storages finish before Winnow's, which has no hook to learn of that."""
    plain_finish = Connection.tpc_finish

    @functools.wraps(plain_finish)
    def finish(connection: Any, transaction: Any) -> None:
        plain_finish(connection, transaction)
        if decision := _open.get(_key_of(transaction.extension)):
            decision.first = decision.first or (lambda: True)

    Connection.tpc_finish = finish


def _key_of(shared: object) -> tuple[int, int]:
    return threading.get_ident(), id(shared)
