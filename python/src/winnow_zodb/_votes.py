"""A process's transactions that have voted and not yet ended."""

import contextlib
import logging
import threading
import time
from collections.abc import Callable, Set
from dataclasses import dataclass, field

import winnow

_log = logging.getLogger("winnow_zodb")

_RENEWALS_A_LEASE = 4


@dataclass(eq=False)
class Vote:
    written: Set[int]
    checked: Set[int]
    renew: Callable[[], object]
    thread: int = field(default_factory=threading.get_ident)


class Votes:
    """Renews their leases, since another resource may take long over its own vote. So the lease
    can be short, and a process that dies does not hold its locks for long."""

    def __init__(self, lease: float) -> None:
        self._pause = lease / _RENEWALS_A_LEASE
        self._lock = threading.Lock()
        self._open: set[Vote] = set()
        self._renewing = False

    def add(self, vote: Vote) -> None:
        with self._lock:
            self._open.add(vote)
            if not self._renewing:
                # No thread starts at the interpreter's exit, where one lease must do.
                with contextlib.suppress(RuntimeError):
                    threading.Thread(target=self._run, name="winnow-leases", daemon=True).start()
                    self._renewing = True

    def remove(self, vote: Vote) -> None:
        with self._lock:
            self._open.discard(vote)

    def own_locks_in_the_way(self, vote: Vote) -> set[int]:
        """The locks that this thread would wait for in vain, since it holds them itself."""
        with self._lock:
            own = [it for it in self._open if it.thread == vote.thread]
        ids: set[int] = set()
        for it in own:
            ids.update(it.written & (vote.written | vote.checked), it.checked & vote.written)
        return ids

    def _run(self) -> None:
        seen: set[Vote] = set()
        while True:
            time.sleep(self._pause)
            with self._lock:
                slow, seen = seen & self._open, set(self._open)
                if not seen:
                    self._renewing = False
                    return
            for vote in slow:
                # A renewal may wait for longer than a lease, and must hold up no other.
                threading.Thread(
                    target=self._renew, args=[vote], name="winnow-lease", daemon=True
                ).start()

    def _renew(self, vote: Vote) -> None:
        try:
            vote.renew()
        except winnow.WinnowError as error:
            if vote in self._open:  # Otherwise it only came too late for an abort.
                _log.error("A transaction that has voted could not renew its lease: %s", error)
