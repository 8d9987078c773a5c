"""Checks `winnow-zodb restore` on a scratch Plone 6 site with the id Plone, the user admin
and the add-on plone.app.discussion:

    python plone_trash.py etc/zope.conf

It builds a section with all that Plone can know about content, deletes it, edits the site, restores
the section, and compares. It exits with 1 if anything differs.
"""

import random
import subprocess
import sys
import time
from pathlib import Path
from typing import Any

import transaction
from AccessControl.SecurityManagement import newSecurityManager
from plone import api
from plone.app.contentrules.api import assign_rule
from plone.app.contentrules.rule import Rule, get_assignments
from plone.app.discussion.interfaces import IConversation
from plone.app.redirector.interfaces import IRedirectionStorage
from plone.app.textfield.value import RichTextValue
from plone.contentrules.engine.interfaces import IRuleStorage
from plone.namedfile.file import NamedBlobFile
from zc.relation.interfaces import ICatalog
from zope.component import createObject, getUtility
from zope.component.hooks import setSite
from zope.intid.interfaces import IIntIds
from zope.lifecycleevent import IObjectAddedEvent, modified

from winnow_zodb.trash._command import _start_zope
from winnow_zodb.trash._tree import descendants

PAGES = 30


def write(page: Any, text: str) -> None:
    page.text = RichTextValue(f"<p>{text}</p>", "text/html", "text/x-html-safe")
    modified(page)


def build(site: Any) -> tuple[Any, list[Any]]:
    """Returns a folder with the section in it, and the pages beside that."""
    create, chance = api.content.create, random.Random(1)
    home = create(site, "Folder", f"trash-{time.time_ns()}")
    outside = [create(home, "Document", f"outside-{n}") for n in range(PAGES // 3)]
    section = create(home, "Folder", "section")
    home.moveObjectToPosition("section", 3)
    home.setDefaultPage("section")
    inner = create(section, "Folder", "inner")
    create(inner, "File", "file", file=NamedBlobFile(chance.randbytes(3 << 20), filename="a.bin"))
    inside = [create([section, inner][n % 2], "Document", f"old-{n}") for n in range(PAGES)]
    transaction.commit()
    inside = [api.content.rename(it, it.id.replace("old", "page")) for it in inside]
    for page in inside + outside:
        for target in chance.sample(inside + outside, 2):
            api.relation.create(page, target, "relatedItems")
        for _ in range(3):
            write(page, f'<a href="resolveuid/{chance.choice(inside + outside).UID()}">link</a>')
            transaction.commit()
    api.content.transition(inside[0], "publish")
    for page in inside[:4]:
        comment = createObject("plone.Comment")
        comment.text = "remark"
        IConversation(page).addComment(comment)
    rule = getUtility(IRuleStorage)[home.id] = Rule()
    rule.event = IObjectAddedEvent
    assign_rule(inner, home.id)
    transaction.commit()
    return home, outside


def facts(site: Any, home: Any) -> dict[str, object]:
    intids, relations = getUtility(IIntIds), getUtility(ICatalog)
    found: dict[str, object] = {"order": list(home.objectIds()), "default": home.default_page}
    entries = site.portal_catalog.unrestrictedSearchResults(path="/".join(home.getPhysicalPath()))
    found["catalog"] = sorted((it.getPath(), it.review_state, it.total_comments) for it in entries)
    found["rule"] = list(get_assignments(getUtility(IRuleStorage)[home.id]))
    for item in descendants(home["section"]):
        path, intid = "/".join(item.getPhysicalPath()), intids.getId(item)
        (brain,) = site.portal_catalog.unrestrictedSearchResults(UID=item.UID())
        found |= {
            f"{path} ids": (item._p_oid, intid, brain.getPath()),
            f"{path} dates": (item.created(), item.modified(), brain.modified),
            f"{path} state": (brain.review_state, len(str(getattr(item, "workflow_history", "")))),
            f"{path} redirects": sorted(getUtility(IRedirectionStorage).redirects(path)),
        }
        for end in "from_id", "to_id":
            ends = relations.findRelations({end: intid})
            found[f"{path} {end}"] = sorted(
                (it.from_attribute, it.from_path, it.to_path) for it in ends
            )
        if item.portal_type == "Document":
            versions = site.portal_repository.getHistory(item, countPurged=False)
            found[f"{path} history"] = [it.object.text and it.object.text.raw for it in versions]
        if item.portal_type == "File":
            found[f"{path} content"] = hash(item.file.data)
    transaction.abort()
    return found


def main(config: str) -> int:
    app = _start_zope(Path(config))
    setSite(site := app.Plone)
    newSecurityManager(None, app.acl_users.getUser("admin").__of__(app.acl_users))
    home, outside = build(site)
    before = facts(site, home)
    api.content.delete(home["section"], check_linkintegrity=False)
    transaction.commit()
    for page in outside[:3]:
        page.title = "Edited later"
        modified(page)
        write(api.content.create(site, "Document", title="Later"), "later")
        transaction.commit()

    path = "/".join([*home.getPhysicalPath(), "section"])
    subprocess.run(
        [Path(sys.executable).with_name("winnow-zodb"), "restore", config, path], check=True
    )
    transaction.abort()

    after = facts(site, home)
    differing = [name for name in before | after if before.get(name) != after.get(name)]
    for name in differing:
        print(f"{name}: {before.get(name)} became {after.get(name)}")
    print(f"{len(differing)} of {len(before)} facts differ.")
    return int(bool(differing))


if __name__ == "__main__":
    sys.exit(main(sys.argv[1]))
