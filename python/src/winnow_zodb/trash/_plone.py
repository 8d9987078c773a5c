"""What Plone forgets when it deletes an item, and does not learn again when the item is added.

Plone is too large for the tests. `benchmarks/plone_trash.py` checks this file against a real site.
"""

import itertools
from collections.abc import Iterable, Iterator, Sequence
from typing import Any

from Acquisition import aq_base, aq_chain, aq_parent
from plone.app.contentrules.rule import insert_assignment
from plone.app.linkintegrity.handlers import modifiedContent
from plone.app.linkintegrity.utils import referencedRelationship
from plone.app.redirector.interfaces import IRedirectionStorage
from plone.base.interfaces import IPloneSiteRoot
from plone.contentrules.engine.assignments import KEY as RULES_KEY
from plone.contentrules.engine.interfaces import IRuleStorage
from Products.CMFCore.indexing import processQueue
from z3c.relationfield.interfaces import IRelationValue
from zc.relation.interfaces import ICatalog
from zope.component import getGlobalSiteManager
from zope.intid.interfaces import IIntIds
from zope.keyreference.interfaces import IKeyReference

from winnow_zodb.trash._restoring import path_of
from winnow_zodb.trash._tree import id_of_item

Pairs = Sequence[tuple[Any, Any]]
"""Each item as it was before the deletion, and as it is now."""

# These would take the item for new: mail about it, or begin a new history under a new id.
_FOR_NEW_CONTENT = (
    "plone.app.contentrules.",
    "plone.app.discussion.comment.notify_moderator",
    "plone.app.discussion.comment.notify_user",
    "plone.app.versioningbehavior.",
    "Products.CMFUid.",
)


class _Site:
    def __init__(self, site: Any) -> None:
        utility = site.getSiteManager().getUtility
        self.intids, self.relations = utility(IIntIds), utility(ICatalog)
        self.rules = site.getSiteManager().queryUtility(IRuleStorage)
        self.redirects = utility(IRedirectionStorage)
        self.catalog = site.portal_catalog
        self.histories = getattr(site, "portal_historiesstorage", None)


class Plone:
    def __init__(self, site: Any, old_site: Any) -> None:
        self._now, self._then = _Site(site), _Site(old_site)
        self._connection = site._p_jar

    @classmethod
    def around(cls, folder: Any, old_folder: Any) -> "Plone | None":
        chains = aq_chain(folder), aq_chain(old_folder)
        sites = [next(filter(IPloneSiteRoot.providedBy, it), None) for it in chains]
        return None if any(it is None for it in sites) else cls(*sites)

    def histories(self, old_items: Iterable[Any]) -> Iterator[tuple[int, str]]:
        """The tops of the objects that hold the items' earlier versions."""
        tool = self._then.histories
        for item in old_items:
            uid = getattr(aq_base(item), "cmf_uid", None)
            if uid is not None and tool is not None and tool.isRegistered(uid()):
                versions = tool.zvc_repo.getVersionHistory(
                    tool._getZVCAccessInfo(uid(), 0, True)[0]
                )
                for top in tool._getShadowHistory(uid()), versions:
                    yield id_of_item(top), f"the history of {path_of(item)}"

    def mends(self, part: Any) -> bool:
        """The intids go on referring to a relation, so it counts as shared. `after_adding` restores
        each one, or names it."""
        return bool(IRelationValue.providedBy(part))

    def before_adding(self, pairs: Pairs) -> None:
        """Relations name an item by its intid, so it gets the same one."""
        registry = getGlobalSiteManager()
        for it in list(registry.registeredHandlers()):
            name = f"{it.handler.__module__}.{getattr(it.handler, '__name__', '')}"
            if name.startswith(_FOR_NEW_CONTENT):
                registry.unregisterHandler(it.handler, it.required)
        intids = self._now.intids
        for old, item in pairs:
            intid = self._then.intids.queryId(old)
            if intid is not None and intid not in intids.refs:
                key = IKeyReference(item)
                if key in intids.ids:  # A relation registered it again while it was being deleted.
                    intids.unregister(item)
                intids.refs[intid], intids.ids[key] = key, intid

    def after_adding(self, pairs: Pairs) -> list[str]:
        """Returns what could not be restored."""
        missed = list(self._restore_relations(pairs))
        for old, item in pairs:
            missed += self._restore_redirects(old, item)
            date = getattr(aq_base(old), "modification_date", None)
            if date is not None and item.modification_date != date:
                item.modification_date = date
                item.reindexObject(idxs=["modified", "Date"])
        old, item = pairs[0]
        was, now = (getattr(aq_base(aq_parent(it)), "default_page", "") for it in (old, item))
        if was == old.getId() and not now:
            aq_parent(item).setDefaultPage(was)
        for _, it in pairs:
            self._restore_rules(it)
        return missed + list(self._restore_entries(old, item))

    def _restore_entries(self, old: Any, item: Any) -> Iterator[str]:
        """The catalog also lists things that are no items and get no event, such as comments."""
        processQueue()
        then, now = (it.catalog._catalog.uids for it in (self._then, self._now))
        start = path_of(old) + "/"
        for was in itertools.takewhile(lambda it: it.startswith(start), then.keys(start)):
            below = was.removeprefix(start)
            path = f"{path_of(item)}/{below}"
            if path not in now:
                found = item.unrestrictedTraverse(below, None)
                if path_of(found) == path:  # Acquisition may find something else by that name.
                    self._now.catalog.catalog_object(found, path)
                else:
                    yield f"the catalog's entry for {path}"

    def _restore_rules(self, item: Any) -> None:
        """Each content rule lists the paths at which it is assigned."""
        annotations = getattr(aq_base(item), "__annotations__", {})
        rules = self._now.rules
        for name in annotations.get(RULES_KEY, ()):
            if rules is not None and name in rules:
                insert_assignment(rules[name], path_of(item))

    def _restore_redirects(self, old: Any, item: Any) -> Iterator[str]:
        then, now = self._then.redirects, self._now.redirects
        for path in then.redirects(path_of(old)):
            if now.has_path(path):
                yield f"the redirect from {path}, which now leads to {now.get(path)}"
            else:
                now.add(path, path_of(item), *then.get_full(path)[1:])
        now.add(path_of(old), path_of(item))  # If its folder has moved.

    def _restore_relations(self, pairs: Pairs) -> Iterator[str]:
        then, intids = self._then, self._now.intids
        # findRelations would look these up in the present site.
        tokens = {
            token
            for old, _ in pairs
            if (intid := then.intids.queryId(old)) is not None
            for end in ("from_id", "to_id")
            for token in then.relations.findRelationTokens({end: intid})
        }
        linking = {}
        for old in map(then.intids.getObject, sorted(tokens)):
            ends = old._from_id, old.to_id
            if None in ends:
                continue
            source, target = map(intids.queryObject, ends)
            paths = " to ".join(
                getattr(then.intids.refs.get(it), "path", None) or "?" for it in ends
            )
            if source is None:
                yield f"the relation from {paths}, whose source is deleted"
            elif old.from_attribute == referencedRelationship:
                linking[ends[0]] = source
            elif not self._mend(source, old):
                yield f"the relation from {paths}, which an edit has removed since"
            if source is not None and target is None:
                yield f"the relation from {paths}, whose target is deleted"
        for source in linking.values():  # These relations follow from the links in its text.
            modifiedContent(source, None)

    def _mend(self, source: Any, old: Any) -> bool:
        relation = self._connection.get(old._p_oid)
        field = getattr(aq_base(source), old.from_attribute, relation)
        if not any(
            it is relation for it in (field if isinstance(field, list | tuple) else [field])
        ):
            return False
        if relation.isBroken():
            relation.to_id, relation._broken_to_path = old.to_id, None
        self._now.relations.index_doc(self._now.intids.register(relation), relation)
        return True
