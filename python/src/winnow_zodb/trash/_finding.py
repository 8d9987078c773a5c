"""Finds a deleted item from a TOP of its deletion, which may be any of the objects that went."""

from collections.abc import Callable, Iterator
from typing import Any

import winnow
from winnow._attachments import is_manifest
from winnow_zodb._bodies import is_record
from winnow_zodb._reads import read_all
from winnow_zodb._serials import oid_of
from winnow_zodb.trash import TrashError
from winnow_zodb.trash._tree import Tree, id_of_item
from winnow_zodb.trash._use import referrers


def is_named(item: Any, name: str) -> bool:
    return hasattr(type(item), "getId") and item.getId() == name


def item_near(app: Any, client: winnow.Client, start: int, name: str, live: Tree) -> int:
    """The deleted item of that name which reaches the object, or else which the object reaches, as
    an intid's key does. A live or reclaimed object is given back, for the caller to refuse."""
    if start in live.places or client.get(start).state == winnow.api.StoredObject.RECLAIMED:
        return start
    ends, since = {0, id_of_item(app), *live.places}, client.read([]).tid
    # A chunk of a blob may hold any bytes, so the search begins at its manifest.
    first = next(
        (it for it in referrers(client, start, since) if is_manifest(client.get(it).data)), start
    )

    def search(step: Callable[[winnow.api.StoredObject], Iterator[int]]) -> list[int]:
        named, seen, level = [], {first, *ends}, {first}
        while level:
            ids, level = sorted(level), set()
            for stored in read_all(client, ids, winnow.Snapshot(0)):
                if is_record(stored.data) and is_named(app._p_jar.get(oid_of(stored.id)), name):
                    named.append(stored.id)
                else:
                    level.update(it for it in step(stored) if it not in seen)
            seen |= level
        return named

    named = search(lambda it: referrers(client, it.id, since)) or search(
        lambda it: iter(it.refs if is_record(it.data) else ())
    )
    if not named:
        raise TrashError(f"object {start} leads to no deleted item named {name}; try another TOP")
    if len(named) > 1:
        raise TrashError(f"the objects {sorted(named)} are all named {name}; give one as --oid")
    return named[0]
