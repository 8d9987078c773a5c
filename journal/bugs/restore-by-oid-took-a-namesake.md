# `winnow-zodb restore --oid` brought back an old version, or a folder's front page

**Found by** an independent tester (a model), in the fix of [trash-hid-what-waits](trash-hid-what-waits.md). No release had it.

**How it showed.** A Plone page was edited twice and deleted. With a `TOP` from its purged history, the command added an earlier version to the site and exited 0, and the real page stayed in the trash. For a folder `press` with a page `press`, one `TOP` restored only the page.

**Cause.** The search from the `TOP` took the nearest object with the right name. Plone keeps each version as a copy with the same class and name.

**Fix.** An object that one of Plone's versioning classes refers to is no item, and the search ends there. If a deleted folder of the same name holds the item that was found, that folder is restored.

| option | verdict |
| --- | --- |
| Search only upwards again | A large Plone folder reached none of its tops, and a `TOP` inside a version still leads up to the copy |
| Ask what the folder held before the deletion | That would be proof, but `--oid` is for deletions whose past can no longer be read |
| **Rule out versions, and take the outermost** | Chosen |

**Cost.** One more walk up from the item. A page cannot be restored by itself out of a deleted folder of its own name. A copy that an add-on keeps in classes of its own can still be taken for the item.

**Tests.** `test_an_earlier_version_is_not_taken_for_the_item`, with a stand-in for Plone's class and, expected to fail, one for an add-on's, and `test_a_page_is_not_taken_for_its_folder_of_the_same_name`.
