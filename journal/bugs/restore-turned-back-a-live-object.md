# `winnow-zodb restore` turned back a live object, and hid Plone's comments

**Found by** independent testers (models).

## A live account went from 70 back to 100

One transaction charged an account and deleted a cart that referred to it. Restoring the cart gave the account its earlier state, and said only "Restored".

- **Cause.** The restore took all that the item reached for its own, and stopped only at Zope items and site managers.
- **Fix.** For each object that the deletion wrote, `SiteUse` walks up through the index's referrers, but never through the deleted items. If it meets the root or another item, the object keeps its state and is named. Items that have been deleted since count too: otherwise restoring the cart and then its owner would lose the charge just the same.

| option | verdict |
| --- | --- |
| Ask `explain` whether the root reaches the object | Plone keeps stray references to deleted items, through which it reaches all their parts |
| Walk down from the root | It needs no index, but reads the whole database for each restore |
| Turn back nothing but the items | Their histories and comments are separate objects, which the deletion empties |
| Refuse if anything is shared | The cart could then never be restored |
| **Walk up from each written part** | Chosen. One call for each part and for each object between it and its item |

The first version named 34 of Plone's relations as not restored, in a section of 30 pages: the intids go on referring to them. They are mended one by one afterwards, so they are no longer named here.

**Cost.** A restore whose deletion wrote inside the item needs the collectors. Without them it changes nothing, and says so.

## Comments were stored again, but not in the catalog

- **Cause.** Zope's event indexes items, and a comment is none.
- **Fix.** Nothing is special to comments. Every entry that the catalog had below the item is looked for afterwards, made if it is missing, and named if that fails. That also covers an add-on's entries. A content rule gets the item's path back in its list.

## It never looked at its result

Deleting a folder writes only that folder's parent, so it does not conflict with a restore into the folder. The command then said "Restored" of an orphan. It now walks the site after its commit, and exits 1 unless every item is there. That is stricter than asking whether the root reaches them, because of the stray references.

## Tests

`test_a_restore_turns_back_nothing_that_another_item_uses` and `test_a_restore_says_what_came_of_it_despite_an_editor`.
Plone is too large for the tests, so comments and rules are checked only by `python/benchmarks/plone_trash.py`.
