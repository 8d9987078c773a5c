"""Makes the databases of one transaction end alike.

ZODB finishes them in turn. After an exception it aborts them all, even if one has committed, and
nothing records what it had decided. So the outcome of the first database to finish is the decision,
and the others follow that, whichever way ZODB ends them.
"""

import threading
import time
import weakref
from collections.abc import Callable
from typing import Any

_open: "weakref.WeakValueDictionary[tuple[int, int], Decision]" = weakref.WeakValueDictionary()


class Decision:
    def __init__(self, shared: object) -> None:
        self._shared = shared  # Its id must not be given to another object.
        self._key = threading.get_ident(), id(shared)
        self.began = time.time()
        self.databases = 0
        self.first: Callable[[], int] | None = None
        """Gives the TID at which the first database has committed, or 0. It may wait."""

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
