"""Finds deletions by comparing folders before and after each commit in the window.

The collector's trash would not do. It has no paths, and Plone often keeps a stray reference to
what was deleted.
"""

import contextlib
from collections.abc import Iterator, Sequence
from typing import Any, NamedTuple

import transaction
from ZODB.POSException import POSKeyError

import winnow
from winnow_zodb._bodies import record_in
from winnow_zodb._history import transactions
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


def opened_before(db: Any, tid: int) -> contextlib.closing[Any]:
    return contextlib.closing(db.open(transaction.TransactionManager(), before=serial_of(tid)))


def deletions(app: Any, client: winnow.Client) -> Iterator[Deletion]:
    """Newest first. What was only moved, or has come back, is left out."""
    connection, tree = app._p_jar, Tree(app)
    for entry in transactions(client):
        tid = int(entry["id"])
        if not connection._storage._reader.shows(tid):  # It is newer than the tree.
            continue
        try:
            written = client.changes(winnow.Snapshot(tid - 1), limit=1).commits[0].written
            folders = {tree.counters[id] for id in written if id in tree.counters}
            if not (folders and _removes(connection, client, tid, written, tree)):
                continue
            gone = _step_back(connection.db(), tid, folders, tree)
        except winnow.SnapshotTooOldError:
            return
        user = entry["user_name"].decode(errors="replace").strip()
        found = [
            Deletion(tree.path(item), item, folder, tid, user, written) for item, folder in gone
        ]
        yield from sorted(found)


def _removes(
    connection: Any, client: winnow.Client, tid: int, ids: Sequence[int], tree: Tree
) -> bool:
    """Whether it may have taken a name out of a folder. It spares most commits the comparison."""
    before, after = (read_all(client, ids, winnow.Snapshot(it)) for it in (tid - 1, tid))
    for old, new in zip(before, after, strict=True):
        is_plain_folder = tree.counters.get(old.id) == old.id
        if is_plain_folder or (old.id in tree.counters and record_in(old.data) == new.data):
            return True  # A renaming drops no reference, and leaves the count as it was.
        for id in set(old.refs).difference(new.refs):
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
