"""The records that a process has read, and what the change feed says about them.

The cache stands at one position in the feed. Each record is known to be right from its version
until the commit that replaced it or, if there is none, through that position. Each `View` is a
snapshot at or before the position, with the ids that have been written between the two.
"""

import threading
import weakref
from array import array
from collections import OrderedDict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass

import winnow
from winnow import api
from winnow._per_process import PerProcess
from winnow_zodb._bodies import record_in, serial_in

_NEVER = 1 << 63
_BYTES_A_RECORD = 350

# Whoever is further behind than so many ids forgets everything, which is cheaper than catching up.
_MOST_CHANGES = 250_000

# A page of the feed with fewer commits and fewer ids than these was not cut short.
_PAGE_COMMITS = 10_000
_PAGE_IDS = 10_000


@dataclass(slots=True)
class Record:
    version: int
    serial: bytes
    data: bytes
    refs: Sequence[int]
    """A blob's first is the attachment with its content."""
    replaced: int = _NEVER

    @staticmethod
    def of(source: api.StoredObject | api.Write, version: int, original: int = 0) -> "Record":
        body = source.data
        serial = serial_in(body, version, original)
        return Record(version, serial, record_in(body), array("q", source.refs))

    def size(self) -> int:
        return len(self.data) + 8 * len(self.refs) + _BYTES_A_RECORD


class View:
    def __init__(self, snapshot: winnow.Snapshot) -> None:
        self.snapshot = snapshot
        self.changed: dict[int, int] | None = {}
        """The last TID of each id that was written since. None if any may have been."""


class Cache:
    """For any number of threads. No call to the cluster is made under its lock."""

    def __init__(self, client: winnow.Client, start: winnow.HasSnapshot, capacity: int) -> None:
        self._client = client
        self._capacity = capacity
        self._lock = PerProcess(threading.Lock)
        self._records: OrderedDict[int, Record] = OrderedDict()
        self._bytes = 0
        self._views: weakref.WeakSet[View] = weakref.WeakSet()
        self._restarts = 0
        self._reclaimed: set[int] = set()
        """The ids that votes were refused for. A fetch may still bring such an object."""
        self._position = self._last_commit = winnow.Snapshot(start.tid, start.history)

    def catch_up(self) -> winnow.Snapshot:
        """Takes in every commit that was acknowledged before the call, and returns the last."""
        changes = 0
        while True:
            with self._lock.get():
                after, restarts = self._position, self._restarts
            try:
                page = self._client.changes(after, limit=_PAGE_COMMITS)
            except winnow.SnapshotTooOldError:
                page = None
            if page is None or changes > _MOST_CHANGES:
                self._restart(restarts)
                changes = 0
                continue
            ids = sum(len(commit.written) for commit in page.commits)
            changes += ids
            with self._lock.get():
                # Another thread may have moved on meanwhile, to commits that a recovery then lost.
                follows = self._position == after or self._position.history == page.history
                if follows and restarts == self._restarts:
                    self._take_in(page)
                    if len(page.commits) < _PAGE_COMMITS and ids < _PAGE_IDS:
                        return self._last_commit

    def next_view(self, last: View | None) -> View:
        """A view of the present. The last one's `changed` then leads exactly up to it."""
        self.catch_up()
        with self._lock.get():
            if last:
                self._views.discard(last)
            view = View(self._last_commit)
            self._views.add(view)
            return view

    def get(self, id: int, view: View) -> Record | None:
        with self._lock.get():
            record = self._records.get(id)
            if record is None or view.changed is None:
                return None
            if not record.version <= view.snapshot.tid < record.replaced:
                return None
            self._records.move_to_end(id)
            return record

    def has_any_version(self, id: int) -> bool:
        with self._lock.get():
            return id in self._records

    def is_nearly_full(self) -> bool:
        return self._bytes >= 0.9 * self._capacity

    def those_current(self, ids: Iterable[int]) -> list[int]:
        with self._lock.get():
            return [id for id in ids if (it := self._records.get(id)) and it.replaced == _NEVER]

    def put(self, records: Iterable[tuple[int, Record]], view: View) -> None:
        """Takes what was read at the view's snapshot."""
        with self._lock.get():
            if view.changed is None:
                return
            for id, record in records:
                if id not in view.changed:
                    self._drop(id)
                    self._records[id] = record
                    self._bytes += record.size()
            while self._bytes > self._capacity and self._records:
                self._drop(next(iter(self._records)))

    def forget_reclaimed(self, ids: list[int]) -> None:
        """The feed does not tell of these."""
        with self._lock.get():
            self._reclaimed.update(ids)
            for id in ids:
                self._drop(id)
            self._tell_views(dict.fromkeys(ids, _NEVER))

    def is_reclaimed(self, id: int) -> bool:
        """Asks only about those that it was told of, since a recovery may have lost the sweep."""
        if id not in self._reclaimed:
            return False
        if self._client.versions([id]).objects[0].state == api.StoredObject.RECLAIMED:
            return True
        with self._lock.get():
            self._reclaimed.discard(id)
        return False

    def _take_in(self, page: api.ChangesReply) -> None:
        changed: dict[int, int] = {}
        last = 0
        for commit in page.commits:
            if commit.tid > self._position.tid:  # Another thread may have been quicker.
                last = commit.tid
                for id in commit.written:
                    changed[id] = last
                    record = self._records.get(id)
                    if record and record.version < last < record.replaced:
                        record.replaced = last
        if last:
            self._tell_views(changed)
            self._last_commit = winnow.Snapshot(last, page.history)
        if page.tid > self._position.tid:
            self._position = winnow.Snapshot(page.tid, page.history)

    def _tell_views(self, changed: dict[int, int]) -> None:
        for view in self._views:
            if view.changed is not None:
                view.changed.update(changed)
                if len(view.changed) > _MOST_CHANGES:
                    view.changed = None

    def _restart(self, restarts: int) -> None:
        now = self._client.read([])
        with self._lock.get():
            if restarts == self._restarts:
                self._restarts += 1
                self._records.clear()
                self._reclaimed.clear()
                self._bytes = 0
                for view in self._views:
                    view.changed = None
                self._position = self._last_commit = winnow.Snapshot(now.tid, now.history)

    def _drop(self, id: int) -> None:
        if record := self._records.pop(id, None):
            self._bytes -= record.size()
