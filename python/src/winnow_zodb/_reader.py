"""What one ZODB connection sees: a snapshot that moves on between its transactions."""

import logging
from collections.abc import Iterable

import winnow
from winnow import api
from winnow_zodb._cache import Cache, Record, View
from winnow_zodb._reads import read_all, read_as_of

_log = logging.getLogger("winnow_zodb")


class Reader:
    """Until its first `advance`, it reads the newest state, as tools expect of a bare storage."""

    def __init__(self, client: winnow.Client, cache: Cache) -> None:
        self._client = client
        self._cache = cache
        self._view: View | None = None
        self._view_is_due = False
        # The connection keeps the objects of its own commit, which are newer than its view.
        self._own: dict[int, Record] = {}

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
            self._view, self._view_is_due = None, True
            return None
        if last is None or last.changed is None:
            return None
        # The feed must confirm them: another commit may have followed, or a recovery lost ours.
        current = {id: it for id, it in own.items() if last.changed.get(id) == it.version}
        self._cache.put(current.items(), self._view)
        return list((last.changed.keys() | own.keys()) - current.keys())

    def load(self, id: int) -> Record | None:
        view = self._current_view()
        if view is None:
            return _record(self._client.get(id))
        return self._own.get(id) or self._cache.get(id, view) or self._fetch([id], view).get(id)

    def load_version(self, id: int, version: int) -> Record | None:
        record = self._cache.get(id, self._view) if self._view else None
        if record is None or record.version != version:
            found = read_as_of(self._client, id, version)
            record = _record(found[0]) if found else None
        return record if record and record.version == version else None

    def prefetch(self, ids: Iterable[int]) -> None:
        if view := self._current_view():
            self._fetch([id for id in set(ids) if not self._cache.get(id, view)], view)

    def committed(self, writes: dict[int, api.Write], tid: int) -> None:
        if self._view:
            self._own.update((id, Record.of(it, tid)) for id, it in writes.items())

    def release(self) -> None:
        self._view = None

    def _current_view(self) -> View | None:
        if self._view_is_due:
            self._view, self._view_is_due = self._cache.next_view(None), False
        return self._view

    def _fetch(self, ids: list[int], view: View) -> dict[int, Record]:
        found = read_all(self._client, ids, view.snapshot)
        records = {it.id: record for it in found if (record := _record(it))}
        self._cache.put(records.items(), view)
        return records


def _record(stored: api.StoredObject) -> Record | None:
    """A new database's root is present but empty, and ZODB must find none."""
    record = Record.of(stored, stored.version)
    return record if record.data else None
