"""Zope's tree of folders, read without loading the items that are no folders."""

from collections.abc import Iterator
from typing import Any

from Acquisition import aq_base
from OFS.ObjectManager import ObjectManager

from winnow_zodb._serials import id_of


def id_of_item(item: Any) -> int:
    return id_of(item._p_oid)


def children(folder: Any) -> dict[str, Any]:
    """As they are stored, so a mount point or a view of files is not followed."""
    folder = aq_base(folder)
    if not isinstance(folder, ObjectManager):
        return {}
    found = {it["id"]: vars(folder).get(it["id"]) for it in folder._objects or ()}
    found.update(getattr(folder, "_tree", None) or {})
    return {name: it for name, it in found.items() if getattr(it, "_p_oid", None)}


def descendants(item: Any) -> Iterator[Any]:
    """With the item itself, each wrapped in its parent."""
    yield item
    for child in children(item).values():
        yield from descendants(child.__of__(item) if hasattr(type(child), "__of__") else child)


def counter_of(folder: Any) -> int:
    """The object that is written whenever an item comes or goes."""
    folder = aq_base(folder)
    return id_of_item(folder._count if getattr(folder, "_tree", None) is not None else folder)


class Tree:
    """Where each item is. It starts from the present, and can be taken back through the past."""

    def __init__(self, app: Any) -> None:
        self.places: dict[int, tuple[int, str]] = {}
        """Each item's folder and name."""
        self.counters: dict[int, int] = {}
        """Each folder, by its counter."""
        self._learn(aq_base(app))

    def put(self, folder: int, name: str, item: Any) -> None:
        is_new = id_of_item(item) not in self.places
        self.places[id_of_item(item)] = folder, name
        if is_new:
            self._learn(item)

    def path(self, id: int) -> str:
        names: list[str] = []
        while id in self.places and len(names) <= len(self.places):
            id, name = self.places[id]
            names.append(name)
        return "".join(f"/{name}" for name in reversed(names))

    def _learn(self, folder: Any) -> None:
        if not isinstance(folder, ObjectManager):
            return
        self.counters[counter_of(folder)] = id_of_item(folder)
        for name, child in children(folder).items():
            self.put(id_of_item(folder), name, child)
