"""Brings a deleted item back, in the caller's transaction.

An undo would fail, because nearly every later edit changes the same catalog. So the item gets its
earlier state and is added again, and Zope's events index it. `_plone` then mends what those miss.
"""

import contextlib
import importlib.util
from collections.abc import Iterable, Iterator
from typing import Any

from Acquisition import aq_base
from ZODB.POSException import POSKeyError
from zope.component.hooks import setSite
from zope.component.interfaces import ISite

import winnow
from winnow_zodb._serials import oid_of
from winnow_zodb.trash import TrashError
from winnow_zodb.trash._deletions import Deletion, has_left_the_window, opened_before
from winnow_zodb.trash._finding import is_named, item_near
from winnow_zodb.trash._order import put_in_order
from winnow_zodb.trash._reverting import revert
from winnow_zodb.trash._tree import Tree, children, descendants, id_of_item


def restore(app: Any, client: winnow.Client, deletion: Deletion) -> tuple[Any, list[str]]:
    """Returns the item, and what could not be restored."""
    live, (above, _, name) = Tree(app), deletion.path.rpartition("/")
    if above and deletion.folder not in live.places:
        raise TrashError(f"{above} has been deleted too; restore that first")
    folder = _at(app, live.path(deletion.folder))
    item = _item(folder, name, deletion.item, live)
    with opened_before(app._p_jar.db(), deletion.tid) as past:
        old_folder = _at(past.root()["Application"], above)
        old = {id_of_item(it): it for it in descendants(old_folder._getOb(name))}
        plone = _plone_of(folder, old_folder)
        tops = {id: f"the earlier state of {path_of(it)}" for id, it in old.items()}
        tops.update(plone.histories(old.values()) if plone else {})
        own = {id: thing for id, thing in tops.items() if id not in live.places}
        # Another deleted item may be restored too, so it counts as a user of what it refers to.
        items = {*live.places, *deletion.items}
        others = {0, id_of_item(app), *items, *_registries(folder)} - own.keys()
        mends = plone.mends if plone else lambda _: False
        missed = revert(app._p_jar, client, deletion, own, others, mends)
        missed += _leave_out_the_moved(item, live)
        pairs = [(old.get(id_of_item(it), it), it) for it in descendants(item)]
        if plone:
            plone.before_adding(pairs)
        _add(folder, name, item)
        put_in_order(client, deletion, folder, old_folder, name)
        if plone:
            missed += plone.after_adding(pairs)
    if has_left_the_window(client, deletion.tid):
        raise TrashError("nothing was restored: the deletion has just left the window; use --oid")
    return item, missed


def link(app: Any, client: winnow.Client, path: str, id: int) -> tuple[Any, list[str]]:
    """For an item whose deletion has left the window, so that its past cannot be read."""
    above, _, name = path.rpartition("/")
    folder, live = _at(app, above), Tree(app)
    if not 0 <= id < 1 << 63:
        raise TrashError(f"{id} is not an object's id")
    item = _item(folder, name, item_near(app, client, id, name, live), live)
    missed = _leave_out_the_moved(item, live)
    _add(folder, name, item)
    return item, [*missed, "its place in the order, and Plone's dates, history, comments and links"]


def check(app: Any, ids: Iterable[int]) -> None:
    """After the commit. Deleting the folder above an item writes only that folder's parent, so
    it does not conflict with the item's return."""
    places = Tree(app).places
    if gone := [id for id in ids if id not in places]:
        raise TrashError(
            f"the restore was committed, but the site LACKS {len(gone)} of its items, since they"
            " or a folder above them were deleted meanwhile. Restore that deletion too"
        )


def exists(app: Any, path: str) -> bool:
    with contextlib.suppress(TrashError):
        return _at(app, path) is not None
    return False


def path_of(item: Any) -> str:
    return "/".join(item.getPhysicalPath()) if hasattr(item, "getPhysicalPath") else repr(item)


def _at(app: Any, path: str) -> Any:
    found = app
    for name in path.split("/")[1:]:
        if name not in children(found):
            raise TrashError(f"there is no folder {path}")
        found = found._getOb(name)
    return found


def _item(folder: Any, name: str, id: int, live: Tree) -> Any:
    if id in live.places:
        raise TrashError(f"it is not deleted, but at {live.path(id)}")
    if name in children(folder):
        raise TrashError(f"{path_of(folder)}/{name} exists again; rename that first")
    try:
        item = folder._p_jar.get(oid_of(id))
    except POSKeyError:
        raise TrashError("it has been reclaimed, so only a backup has it") from None
    if not is_named(item, name):
        raise TrashError(f"object {id} is not named {name}")
    if any("portal_catalog" in children(it) for it in descendants(item)):
        raise TrashError("a whole Plone site is not restored here; use Zope's Undo tab or a backup")
    setSite(next(filter(ISite.providedBy, folder.aq_chain), None))
    return item.__of__(folder)


def _registries(folder: Any) -> Iterator[int]:
    """A deleted subsite refers to these, and through them to every utility."""
    for site in filter(ISite.providedBy, folder.aq_chain):
        manager = site.getSiteManager()
        for it in manager, manager.adapters, manager.utilities:
            if getattr(it, "_p_oid", None):
                yield id_of_item(it)


def _leave_out_the_moved(item: Any, live: Tree) -> list[str]:
    """The deleting transaction may first have moved something out."""
    missed = []
    for folder in descendants(item):
        for name, child in children(folder).items():
            if id_of_item(child) in live.places:
                folder._delObject(name, suppress_events=True)
                missed.append(f"{path_of(folder)}/{name}, now at {live.path(id_of_item(child))}")
    return missed


def _add(folder: Any, name: str, item: Any) -> None:
    folder._setObject(name, aq_base(item), set_owner=False)


def _plone_of(folder: Any, old_folder: Any) -> Any:
    if not importlib.util.find_spec("Products.CMFPlone"):
        return None
    from winnow_zodb.trash._plone import Plone

    return Plone.around(folder, old_folder)
