# `restore-subtree` brought back what a restore had rolled back

- **Found by** an independent tester (a model).
- **How it showed.** A cluster was restored from before a bad job. A later `restore-subtree --restored-from-it` linked the spoiled folder, and exited 0.
- **Cause.** It took the old backup's last state with the top, which was after the point at which the two databases parted.
- **Fix.** It chooses a state by itself only from this database's present history. For an ancestor's backup, or a state from before a forced recovery, it asks for `--at`.
- **Options.** The ledger's name for the load hints at the TID, but not after an import or two restores, and the public API does not give it. Refusing only if the backup shows a later write fails once the point of parting has expired.
- **Cost.** A command that worked without `--at` needs it.
- **A backup that has not run since a forced recovery** does not know of it. So the command also asks the database whether it has lost the state's TID. The API tells that from an old TID only by its message, which is compared with the gateway's own. `ForceRecoveryTest.copiesThatAreAheadGiveUpWhatTheLedgerLost` ends with this case, and failed before.
- **Test.** `SubtreeRestoreTest.aSubtreeDoesNotComeFromTheHistoryThatARestoreLeftBehind`, which failed before.
