# `restore-subtree`, run again after a kill, linked a second copy

**Found by** an independent tester (a model).

**How it showed.** Killed just after it had linked the top, and run again as the manual says, it linked another copy and overwrote the first one's map.

**Cause.** The map is renamed after the link, and the next run did not look at `FILE.partial`.

**Fix.** If the parent refers to the new top of that file, the run only renames it. A failure to release the hold, which lapses anyway, no longer fails the command.

**What remains.** Without `--map`, nothing tells such a run from a wish for a second copy. Looking for a child of the parent that resembles the top would take any empty folder for a copy.

**Test.** `ContinuousBackupTest.aReclaimedFolderWithCyclesComesBackUnderNewIdsAndKeepsWhatItShared`.
What remains is open: `aSubtreeThatIsRestoredAgainWithoutAMapIsLinkedOnce` there runs the command twice, and is expected to fail.
