# `restore-subtree` brought back a deleted sibling, and copied shared objects twice

- **Found by** an independent tester (a model).
- **How it showed.** A document pointed to its folder, which had been deleted on purpose with a private document. Restoring the first made the private one reachable. Two folders that shared a document, restored one by one, got a copy each. Both exited 0.
- **Cause.** The walk followed every reference to a reclaimed object, and each run had its own map.
- **Options.** "Refuse any object that points back to the top" refuses every folder whose documents have parent pointers, and misses a folder that had dropped the document first. A folder and a document that point to each other look the same from both ends, so no rule on one state works.
- **Fix.** One command takes up to 1,000 tops, with one map and one linking commit. `FormerParents` reads the backup's history: a parent is an object that referred to a top, and was held from outside for as long as any top was. It refuses, and names them. One state serves all tops, so it also refuses if that state is stale for one.
- **Tests.** In `SubtreeRestoreTest`: `twoFoldersComeBackInOneCommitWithOneCopyOfWhatTheyShare`, `aParentPointerDoesNotBringBackADeletedFolderUnasked`, `aDocumentThatWasMovedInIsNotTakenForAParent`.

## A parent that dropped the top before the base

Such a folder looks exactly like a shared object: the top points to it, and something else held it too. Both histories give the same backup, so no rule can refuse the one and take the other. The command therefore asks about both.
An object counts if a top pointed to it by the end of the base or of the last gap, and it was held from outside for as long as any top was.

An independent tester (a model) showed that this refuses a picture which a deleted sibling shared. For a while an object therefore passed if nothing had ever unlinked it and it led to no other member. That let an emptied parent come back unasked, so it was taken out again: a question is safer than a wrong guess.
The base's versions do not help either, since they give only each object's last write.

That costs `--with-parents` for an object that a deleted sibling shared, and for children that a catalog listed until the detach.

`SubtreeRestoreTest.aParentThatDroppedTheTopBeforeTheBaseDoesNotComeBackUnasked` and `norDoesAnEmptiedOneThatWentWithItsSite` failed before. `aPictureThatADeletedSiblingSharedIsNotTakenForAParent` is expected to fail.

## A parent that is still in the trash

An independent tester (a model) restored a document whose folder had been deleted, but not yet reclaimed. The walk took every object that the database had for a shared one, so the folder was reachable again, with all its contents.
The command now has each such object explained, and asks about those that the root is not known to reach. That costs one `explain` for each, and needs a collector. At first `--with-parents` needed one too, which another tester found. `norDoesOneThatIsStillInTheTrash` failed before.

That tester also read that an `UNDECIDED` object was called "deleted too", with the advice to leave it out. That would drop a reference to what may be a live object. The command now says that it is not known.
`DeletedAmongTest.anObjectIsCalledDeletedOnlyIfThatIsKnown` failed before. On real processes, a live list of 90,000 did not give that answer.
