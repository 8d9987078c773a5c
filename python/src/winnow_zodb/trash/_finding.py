"""Finds a deleted item from a TOP of its deletion, which may be any of the objects that went."""

from collections.abc import Callable, Iterable
from typing import Any

import winnow
from winnow._attachments import is_manifest
from winnow_zodb._bodies import is_record
from winnow_zodb._reads import read_all
from winnow_zodb._serials import oid_of
from winnow_zodb.trash import TrashError
from winnow_zodb.trash._tree import Tree, descendants, id_of_item
from winnow_zodb.trash._use import referrers

# Plone keeps each earlier version as a copy of the item, with the same class and name.
_HOLDERS_OF_VERSIONS = "Products.CMFEditions.", "Products.ZopeVersionControl."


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

    def load(id: int) -> Any:
        return app._p_jar.get(oid_of(id))

    def up(stored: winnow.api.StoredObject) -> Iterable[int]:
        return referrers(client, stored.id, since)

    def down(stored: winnow.api.StoredObject) -> Iterable[int]:
        return stored.refs if is_record(stored.data) else ()

    def search(
        origins: Iterable[int], step: Callable[[winnow.api.StoredObject], Iterable[int]]
    ) -> list[int]:
        """The nearest objects of that name, but for earlier versions."""
        level = set(origins) - ends
        named, seen = [], level | ends
        while level:
            ids, level = sorted(level), set()
            for stored in read_all(client, ids, winnow.Snapshot(0)):
                if not (is_record(stored.data) and is_named(load(stored.id), name)):
                    level.update(it for it in step(stored) if it not in seen)
                elif not is_version(stored):
                    named.append(stored.id)
            seen |= level
        return named

    def is_version(stored: winnow.api.StoredObject) -> bool:
        return any(
            is_record(it.data) and type(load(it.id)).__module__.startswith(_HOLDERS_OF_VERSIONS)
            for it in read_all(client, [*up(stored)], winnow.Snapshot(0))
        )

    def outermost(id: int) -> int:
        """A folder may hold an item of its own name, such as its front page."""
        for above in search(referrers(client, id, since), up):
            if above != id and id in map(id_of_item, descendants(load(above))):
                return outermost(above)
        return id

    named = sorted({outermost(it) for it in search([first], up) or search([first], down)})
    if not named:
        raise TrashError(f"object {start} leads to no deleted item named {name}; try another TOP")
    if len(named) > 1:
        raise TrashError(f"the objects {named} are all named {name}; give one as --oid")
    return named[0]
