# One later edit ended every undo of a deleted Plone folder

**How we knew.** An independent tester (a model) deleted a folder and added one page elsewhere. The Undo tab and both kinds of `winnow undo` refused, although the manual promised three days.

**Cause.** The deletion rewrites the catalog, and so does nearly every later edit. Both change the same key of a word's tree, and only the application knows what the two changes mean. No storage can merge them, and FileStorage refuses too.

**Fix.** The manual says so, and gives a script that finds the folder in the snapshot before the deletion and adds it to its parent through Zope. It also says what that does not restore.
The runbook sent ZODB sites to `restore-subtree`, which refuses them. It sends them to the same section.

**Not chosen.** Undoing all objects but those that conflict would leave the catalog half undone. Taking the folder's oid from the preview is guesswork, since the catalog's dropped objects are tops too.

**Test.** `test_the_manuals_script_links_a_folder_that_no_undo_brings_back` runs the script in a real Zope.
It was also run once on a migrated site of Plone 6.2.4, after the undo had been refused. The folder's page and file came back, and the search found both. The page kept its UID, but got a new modification date, and the folder came last in its parent.

**A second finding.** Another independent tester (a model) paused in time, as the runbook says, and let the window end. The folder waited in the trash, but the script raised `POSKeyError`, because a pause keeps orphans and no snapshot.
So the script links by oid, which needs no snapshot, and lists the oids of a path's deletions while the window lasts. After the window the oid does come from the preview, and the script refuses a top that has another name.
The test's `pause` case waits until the snapshot is refused. It was not run with the earlier script, which takes no oid. This version has run in Zope but not in Plone, where the operator may have to try several tops.
