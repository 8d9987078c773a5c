"""What one ZODB connection sees: a snapshot that moves on between its transactions."""

import logging
from collections import deque
from collections.abc import Iterable, Iterator, Sequence

import winnow
from winnow import api
from winnow_zodb._cache import Cache, Record, View
from winnow_zodb._reads import read_all, read_as_of, versions_of
from winnow_zodb._serials import is_migrated, tid_of

_log = logging.getLogger("winnow_zodb")

_RECENT_PARENTS = 16
_REFERENTS_WHEN_COLD = 1000
_REFERENTS = 32
_LARGEST_REFERENT = 16 << 10


class Reader:
    """Until its first `advance`, it reads the newest state, as tools expect of a bare storage."""

    def __init__(self, client: winnow.Client, cache: Cache) -> None:
        self._client = client
        self._cache = cache
        self._view: View | None = None
        self._view_is_due = False
        self._all_stale = False
        # The connection keeps the objects of its own commit, which are newer than its view.
        self._own: dict[int, Record] = {}
        self._recent_parents: deque[tuple[int, Sequence[int]]] = deque(maxlen=_RECENT_PARENTS)

    def advance(self) -> list[int] | None:
        """Moves to the present. Returns the ids whose state is now stale, or None for all.

        ZODB calls this at the end of `commit()`, where an error would pass for the commit's own.
        So if it fails, everything counts as stale, and the next load tries again.
        """
        last, own, self._own = self._view, self._own, {}
        if self._view_is_due:
            return None
        try:
            self._view = self._cache.next_view(last)
        except winnow.WinnowError as error:
            _log.warning("Dropping a connection's cache, since the feed failed: %s", error)
            self.call_all_stale()
            return None
        if self._all_stale or last is None or last.changed is None:
            self._all_stale = False
            return None
        # The feed must confirm them: another commit may have followed, or a recovery lost ours.
        current = {id: it for id, it in own.items() if last.changed.get(id) == it.version}
        self._cache.put(current.items(), self._view)
        return list((last.changed.keys() | own.keys()) - current.keys())

    def call_all_stale(self) -> None:
        """The next `advance` invalidates everything, even if there are loads before it."""
        self._view, self._view_is_due, self._all_stale = None, True, True

    def shows(self, tid: int) -> bool:
        """Whether its loads see the commit at this TID."""
        view = self._current_view()
        return view is None or tid <= view.snapshot.tid

    def shown_through(self) -> int:
        """The TID of its view, or 0 if it has none yet."""
        view = self._current_view()
        return view.snapshot.tid if view else 0

    def load(self, id: int) -> Record | None:
        view = self._current_view()
        if view is None:
            return _record(self._client.get(id))
        record = self._own.get(id) or self._cache.get(id, view) or self._fetch(id, view)
        if record and len(record.refs) > 1 and record.size() <= _LARGEST_REFERENT:
            self._recent_parents.appendleft((id, record.refs))
        return record

    def load_serial(self, id: int, serial: bytes) -> Record | None:
        return next((it for it in self._candidates(id, serial) if it and it.serial == serial), None)

    def version_of(self, id: int, serial: bytes) -> int:
        """A serial that the object never had gives a version that it never had."""
        record = self.load_serial(id, serial) if is_migrated(serial) else None
        return record.version if record else tid_of(serial)

    def prefetch(self, ids: Iterable[int]) -> None:
        if view := self._current_view():
            lacking = [id for id in set(ids) if not self._cache.get(id, view)]
            self._keep(read_all(self._client, lacking, view.snapshot), view)

    def refuse_old_snapshot(self) -> None:
        """Raises `SnapshotTooOldError` if the view has left the window."""
        if self._view:
            self._client.versions([winnow.ROOT], at=self._view.snapshot)

    def refuse_lost_snapshot(self, history: str = "") -> None:
        """Raises `SnapshotTooOldError` if a recovery may have lost commits that the view showed.
        Within one history none is lost, so there a transaction may outlast the window.
        Giving the present history saves a call."""
        if not self._view:
            return
        seen = self._view.snapshot
        # A read names the last commit's history, which a recovery keeps until the next commit.
        now = winnow.Snapshot(seen.tid, history) if history else self._client.read([])
        if now.history != seen.history or now.tid < seen.tid:
            self._client.read([], at=seen)

    def committed(self, writes: dict[int, api.Write], tid: int) -> None:
        if self._view:
            self._own.update((id, Record.of(it, tid)) for id, it in writes.items())

    def release(self) -> None:
        self._view = None

    def _current_view(self) -> View | None:
        if self._view_is_due:
            self._view, self._view_is_due = self._cache.next_view(None), False
        return self._view

    def _candidates(self, id: int, serial: bytes) -> Iterator[Record | None]:
        """The records that may have this serial, the cheapest first."""
        if is_migrated(serial):
            yield self.load(id)
            versions: Iterable[int] = (it.version for it in versions_of(self._client, id))
        else:
            yield self._cache.get(id, self._view) if self._view else None
            versions = [tid_of(serial)]
        for version in versions:
            if found := read_as_of(self._client, id, version):
                yield _record(found[0])

    def _fetch(self, id: int, view: View) -> Record | None:
        """ZODB loads one object at a time, and mostly goes on to its referents or its siblings.
        Asking for its parent again brings the siblings, within the same bounds."""
        # A rewritten object's neighbours have come before, and in a full cache guesses evict.
        warm = self._cache.has_any_version(id) or self._cache.is_nearly_full()
        referents = _REFERENTS if warm else _REFERENTS_WHEN_COLD
        ids, skip = [id], []
        for parent, refs in self._recent_parents:
            if id in refs:
                ids, skip = [id, parent], self._cache.those_current(refs)
                break
        reply = self._client.fetch(
            ids, view.snapshot, skip=skip, referents=referents, largest_referent=_LARGEST_REFERENT
        )
        return self._keep(reply.objects, view).get(id)

    def _keep(self, found: Iterable[api.StoredObject], view: View) -> dict[int, Record]:
        found = (it for it in found if not self._cache.is_reclaimed(it.id))
        records = {it.id: record for it in found if (record := _record(it))}
        self._cache.put(records.items(), view)
        return records


def _record(stored: api.StoredObject) -> Record | None:
    """A new database's root is present but empty, and ZODB must find none."""
    record = Record.of(stored, stored.version, stored.original_version)
    return record if record.data else None
