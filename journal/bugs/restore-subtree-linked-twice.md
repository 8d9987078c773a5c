# `restore-subtree`, run again after a kill, linked a second copy

**Found by** an independent tester (a model).

**How it showed.** Killed just after it had linked the top, and run again as the manual says, it linked another copy and overwrote the first one's map.

**Cause.** The map is renamed after the link, and the next run did not look at `FILE.partial`.

**Fix.** If the parent refers to the new top of that file, the run only renames it. A failure to release the hold, which lapses anyway, no longer fails the command.

Without `--map` nothing recorded the first run. Now the new top's id does: `Graft` takes ids until it gets one whose low 24 bits are a hash of the old id.
A run that finds such an id among the parent's references names it and links nothing, unless it has `--again`. The check and the link are one transaction,
so two runs at once, or a killed run's commit that arrives late, link one copy.

| option | why not |
| --- | --- |
| Look for a child that resembles the top | Any empty folder passes for a copy, and a copy that was edited does not |
| A request id that follows from the arguments | The ledger forgets it after 10 minutes |
| A file in the backup's folder | The folder may be read-only, or a copy |
| A hold as a marker | It lapses, or else keeps garbage for ever |

**Cost.** About 9 calls for a million ids each. An unrelated child [may pass for a copy](subtree-map-of-the-loser.md), so the command only refuses, and does not report success.
A copy that an application has since moved to another parent [needed a further search](subtree-missed-a-moved-copy.md).

**Tests.** `SubtreeRestoreTest`: `aReclaimedFolderWithCyclesComesBackUnderNewIdsAndKeepsWhatItShared` and `aSubtreeThatIsRestoredAgainWithoutAMapIsLinkedOnce`.
