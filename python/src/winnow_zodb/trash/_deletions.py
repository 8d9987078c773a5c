"""Finds deletions by comparing folders before and after each commit in the window.

The collector's trash would not do. It has no paths, and Plone often keeps a stray reference to
what was deleted.
"""

import contextlib
from collections.abc import Collection, Iterator, Sequence
from typing import Any, NamedTuple

import transaction
from ZODB.POSException import POSKeyError, ReadConflictError

import winnow
from winnow_zodb._bodies import record_in
from winnow_zodb._history import transactions
from winnow_zodb._pickles import references
from winnow_zodb._reads import read_all
from winnow_zodb._serials import oid_of, serial_of
from winnow_zodb.trash._tree import Tree, children, id_of_item


class Deletion(NamedTuple):
    path: str
    item: int
    folder: int
    tid: int
    user: str
    written: Sequence[int]
    before: winnow.Snapshot
    items: Collection[int]
    """All that the site has had since then, until the search goes further back."""


def opened_before(db: Any, tid: int) -> contextlib.closing[Any]:
    return contextlib.closing(db.open(transaction.TransactionManager(), before=serial_of(tid)))


def has_left_the_window(client: winnow.Client, tid: int) -> bool:
    """Whether what this commit replaced may have gone, so that the past seems to lack objects."""
    return tid <= client.list_versions(winnow.ROOT, limit=1).oldest_snapshot


def deletions(app: Any, client: winnow.Client, after: int = 0) -> Iterator[Deletion]:
    """Newest first, back to that TID. What was only moved, or has come back, is left out."""
    connection, tree = app._p_jar, Tree(app)
    history = client.read([]).history
    for entry in transactions(client):
        tid = int(entry["id"])
        if tid <= after:
            return
        if not connection._storage._reader.shows(tid):  # It is newer than the tree.
            continue
        before = winnow.Snapshot(tid - 1, history)
        try:
            written = client.changes(before, limit=1).commits[0].written
            folders = {tree.counters[id] for id in written if id in tree.counters}
            if not (folders and _removes(connection, client, before, written, tree)):
                continue
            gone = _step_back(connection.db(), tid, folders, tree)
        except (winnow.SnapshotTooOldError, ReadConflictError):
            if not has_left_the_window(client, tid):
                raise
            return
        user = entry["user_name"].decode(errors="replace").strip()
        found = [
            Deletion(tree.path(item), item, folder, tid, user, written, before, tree.places)
            for item, folder in gone
        ]
        yield from sorted(found)


def _removes(
    connection: Any, client: winnow.Client, before: winnow.Snapshot, ids: Sequence[int], tree: Tree
) -> bool:
    """Whether the commit after that snapshot may have taken a name out of a folder. It spares most
    commits the comparison."""
    after = winnow.Snapshot(before.tid + 1, before.history)
    counted = {tree.counters[id] for id in ids if id in tree.counters}
    for old, new in zip(*(read_all(client, ids, it) for it in (before, after)), strict=True):
        if not (record := record_in(old.data)):
            continue
        # A renaming drops no reference. It writes the item, or leaves the count as it was.
        is_plain_folder = tree.counters.get(old.id) == old.id
        is_in_counted_folder = old.id in tree.places and tree.places[old.id][0] in counted
        if (
            is_plain_folder
            or is_in_counted_folder
            or (old.id in tree.counters and record == new.data)
        ):
            return True
        # A blob's content is among its references, but is no record.
        for id in set(references(record)).difference(new.refs):
            with contextlib.suppress(POSKeyError):
                if hasattr(type(connection.get(oid_of(id))), "getPhysicalPath"):
                    return True
    return False


def _step_back(db: Any, tid: int, folders: set[int], tree: Tree) -> list[tuple[int, int]]:
    """Takes the tree to before the commit. Returns the items that it deleted, and their folders."""
    with opened_before(db, tid) as before:
        then = [(id, *child) for id in folders for child in _children_of(before, id).items()]
        gone = [(id_of_item(it), id) for id, _, it in then if id_of_item(it) not in tree.places]
        for folder, name, item in then:
            tree.put(folder, name, item)
    return gone


def _children_of(connection: Any, folder: int) -> dict[str, Any]:
    try:
        found = connection.get(oid_of(folder))
    except POSKeyError:  # The commit created it.
        return {}
    return children(found)
