"""Undo as ZODB means it: part of a transaction, which merges with later changes where it can."""

from ZODB.POSException import ConflictError, UndoError

import winnow
from winnow import api
from winnow_zodb._bodies import record_and_serial, record_in
from winnow_zodb._commit import Commit
from winnow_zodb._pickles import merge
from winnow_zodb._reads import read_all
from winnow_zodb._serials import oid_of


def undo(client: winnow.Client, tid: int, commit: Commit) -> list[int]:
    """Adds the writes that undo the commit at this TID, and returns the ids that it wrote."""
    now = client.read([])
    before, after = winnow.Snapshot(tid - 1, now.history), winnow.Snapshot(tid, now.history)
    try:
        commits = client.changes(before, limit=1).commits if 1 < tid <= now.tid else None
        if not commits or commits[0].tid != tid:
            raise UndoError("no transaction has this id")
        ids = list(commits[0].written)
        for states in zip(*(read_all(client, ids, at) for at in (before, after, now)), strict=True):
            _undo_write(commit, *states)
    except winnow.SnapshotTooOldError as error:
        raise UndoError("the transaction is older than the grace window") from error
    return ids


def _undo_write(
    commit: Commit, before: api.StoredObject, after: api.StoredObject, now: api.StoredObject
) -> None:
    id = now.id
    if now.state == api.StoredObject.RECLAIMED:
        return
    if earlier_undo := commit.writes.get(id):
        now.data, now.refs[:] = earlier_undo.data, earlier_undo.refs
    earlier, (undone, serial) = record_in(before.data), record_and_serial(after)
    unchanged = record_in(now.data) == undone and now.refs == after.refs
    if not earlier:
        # What the commit created is left to the collector, since a later one may have linked it.
        if not unchanged:
            raise UndoError("a later transaction changed an object that this one added", oid_of(id))
        if not earlier_undo:
            commit.checks[id] = api.Check(id=id, version=now.version)
        return
    commit.checks.pop(id, None)
    if unchanged:
        commit.store_over(now, earlier)
        commit.writes[id].refs[:] = before.refs  # With a blob's content.
        return
    try:
        commit.store_over(now, merge(lambda: undone, serial, earlier, now))
    except ConflictError:
        raise UndoError("Some data were modified by a later transaction", oid_of(id)) from None
