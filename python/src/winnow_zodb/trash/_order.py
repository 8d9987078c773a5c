"""Gives a restored item its place among its folder's items."""

import itertools
from typing import Any

from Acquisition import aq_base
from ZODB.POSException import POSKeyError

import winnow
from winnow_zodb._reads import versions_of
from winnow_zodb._serials import oid_of
from winnow_zodb.trash._deletions import Deletion, opened_before
from winnow_zodb.trash._tree import children, counter_of, id_of_item


def put_in_order(
    client: winnow.Client, deletion: Deletion, folder: Any, old_folder: Any, name: str
) -> None:
    """It goes after the nearest of the items before it that is still there, or is there again."""
    if not hasattr(aq_base(folder), "moveObjectToPosition"):
        return
    old = list(old_folder.objectIds())
    now = [it for it in folder.objectIds() if it != name]
    places = {it: place for place, it in enumerate(now)}
    earlier = [places[it] for it in old[: old.index(name)] if it in places]
    place = earlier[-1] + 1 if earlier else 0
    # These may have been deleted before it, and restored before it too.
    known, items = set(old), children(folder)
    strangers = itertools.takewhile(lambda it: it not in known, now[place:])
    ids = {it: id_of_item(items[it]) for it in strangers if it in items}
    older = {id for id in ids.values() if client.get(id, at=deletion.before).data}
    ahead = _once_ahead(client, deletion, folder, older)
    place = max([place, *(places[it] + 1 for it, id in ids.items() if id in ahead)])
    folder.moveObjectToPosition(name, place, suppress_events=True)


def _once_ahead(client: winnow.Client, deletion: Deletion, folder: Any, ids: set[int]) -> set[int]:
    """Those that stood before the item when both were last there, or left before it came."""
    ahead: set[int] = set()
    left = set(ids)
    changes = (it.version for it in versions_of(client, counter_of(folder)))
    for tid in (it for it in changes if it < deletion.tid):
        if not left:
            break
        with opened_before(folder._p_jar.db(), tid) as past:
            try:
                then = past.get(oid_of(deletion.folder))
                items = children(then)
                order = [id_of_item(items[it]) for it in then.objectIds() if it in items]
            except POSKeyError:  # The folder's past, or the window, ends here.
                break
        ahead -= left.intersection(order)
        ahead |= left.intersection(itertools.takewhile(lambda it: it != deletion.item, order))
        # If it is missing only because of an earlier deletion, an older order has both.
        if deletion.item in order or not client.get(deletion.item, at=winnow.Snapshot(tid)).data:
            left -= set(order)
    return ahead
