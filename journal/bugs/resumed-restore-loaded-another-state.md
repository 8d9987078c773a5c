# A restore that was run again freed reclaimed ids, and kept reclaimed bodies

**Found by** an independent tester (a model).

**How it showed.** A restore was killed while it recorded reclaimed ids. The same command then loaded 1,002 objects in place of 1. Afterwards 1,001 ids that had
been reclaimed could be created again, and 1,000 reclaimed bodies stayed in the store's files.

**Cause.** [An earlier fix](interrupted-restore-could-not-finish.md) named a load by its TID alone, and the next run loaded the state at that TID. The newest state
also leaves out what was reclaimed after the last commit, so the two differ. The ledger passes over reclaimed ids by their count, and the chunks had shifted.

**Fix.** The name also has the number of reclaimed ids, so that for one TID each number gives another name. The next run checks the newest state, and then the state
at the TID that the name points to. It takes one only if its name is that of the open load. Otherwise the ledger refuses, before anything is sent.

**Other options.** A hash of the state alone does not say which TID to check. The TID and the count in full would need a new field in the ledger's log.

**Cost.** If the backup has gone on, the next run checks two states. It is refused if the first run's state had ids that were reclaimed after its TID, and the backup has
gone on since. It needs `--at` if the backup has gone on by 12 days, or past a multiple of 2^24 reclaimed ids.

**Test.** `ContinuousBackupTest.anInterruptedRestoreIsNotFinishedWithAnotherStateOfItsTid`.
