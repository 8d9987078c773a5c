# A trash for Zope

In Plone nearly every edit changes the catalog, so an undo works only until the next edit anywhere in the site. The manual had a script to paste, which linked the folder again.
An independent tester (a model) found that it lost 19 of 80 relations, a page's history and the dates. `winnow-zodb trash` and `restore` replace it.

## Finding the deletions

| option | verdict |
| --- | --- |
| The collector's trash | It has no paths, and needs the operator's token. It also misses a folder that a stray reference keeps |
| A subscriber in Zope that notes each deletion in the commit | The cheapest to read. But it must have been installed before the mistake |
| The old script: look a path up in every past state | The admin must know the path already |
| **Walk the folders once, and then step back through the window's commits** | Chosen. It needs only the application's token |

A commit is looked at only if it wrote a folder's counter, and folders are compared only if it may have taken a name away. The first filter looked for a dropped reference. It missed a renaming, which only changes a key, and so listed earlier deletions under the later name.

## Restoring

A deletion writes two kinds of objects. Some belong to the item alone, such as the versions in its history, and nobody writes those afterwards. They get their earlier states, all parts of one thing or none, since half a BTree is worse than none.
Others are shared, such as the catalog's buckets, and cannot go back. Zope's own event for an added item fills those.

That event also does harm: CMFUid gives the item a new history id, versioning saves a first version, and content rules send mail. The command is a process of its own, so it unregisters those handlers.
Sending no event was the other option. Then every add-on's index would lack the item, in silence.

Relations name an item by its intid, so it gets the old one before the event. The first version then lost all incoming relations and said nothing, since `findRelations` on the past catalog resolves its tokens in the present site. That showed in 14 of the 231 facts that `python/benchmarks/plone_trash.py` compares on Plone 6.2.4. Now none differs.

## What is left

- An add-on's record that its handler deletes, and does not rebuild for new content, is neither restored nor named.
- Pages outside the folder that had relations into it keep the modification date that Plone gave them at the deletion.
- Each object of the past costs two calls, which is probably why restoring 100 pages took 52 s on a crowded machine.
- A whole Plone site is refused. Its catalog went with it, so the Undo tab is the way.
- Listing costs a call for every commit in the window, and memory for every item of the site.
- The tests run on plain Zope. The part for Plone is checked only by that script.
