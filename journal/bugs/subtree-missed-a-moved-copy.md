# `restore-subtree` missed a copy that had been moved

- **Found by** reading, and shown by an independent tester (a model).
- **How it showed.** A folder was restored under the root and then moved to its place. The same command again exited 0, with a second copy of the old contents. The manual says that this needs `--again`.
- **Cause.** Only the references of `--under` were searched for a [marked id](subtree-map-of-the-loser.md).
- **Fix.** One id in 2^24 has the mark, and a copy is newer than everything in the restored state. `EarlierCopies` asks for the version of each such id up to the next unused one, and `explain` says whether the root reaches it.
  So the orphans of an interrupted run, and a copy that was deleted, do not stop a new run.
- **Jumps.** A restart of the ledger adds 5 million marked ids for each day that it had run. Past 10 million, the backup's newest state says which exist, and only those above it are asked for. If those are too many as well, the command refuses.

| option | why not |
| --- | --- |
| A list of copies in the ledger | It grows for ever, and backups, exports and salvage would have to carry it |
| Search only the backup | It may have stopped before the first run |
| A scan of the stores | A new call that reads every partition, where one small read usually does |

- **What is left.** If a marked object exists, the check needs a collector. A real jump of 10 million was not timed.
- **Test.** `SubtreeRestoreTest.aCopyThatWasMovedToAnotherParentIsNotMadeAgainUnasked`, which failed before.

## Two runs at once

Two runs under different parents each linked a copy, since both had looked before either linked. A run now looks again just before it links, and only one does so at a time.
`LinkingTurn` uses holds for that, as the ledger already keeps them by name and ends them by itself. A run adds one, lists them, and backs off if it sees another's.
The hold lasts ten minutes, longer than a relink's ticket. So a run that dies in its turn keeps others out for that long, and holds back reclaiming. A run that is frozen for over ten minutes just before its relink has only the gateway's check of the same parent.

A new record in the ledger would have closed that too, for a change of format. `SubtreeRestoreTest.ofTwoRunsAtOnceUnderDifferentParentsOnlyOneLinks` failed before.
