# `restore --at` a time before a forced recovery gave an older state

**Found by** an independent tester (a model).

**How it showed.** `--at` two seconds after a commit that the recovery gave up restored none of it, with exit 0. The commit's own TID restored all.

**Cause.** The new history's base begins at the last kept commit, so it claimed all the TIDs that the recovery skipped.

**Fix.** A stretch records where the ledger's newest gap ends, and covers nothing between its first TID and there. The refusal says which TID to take.

**Other options.** Answering with the lost history's last commit: the backup cannot know that it had them all.

**Cost.** A backup that begins anew after a mere outage, with no commit since, does not cover that outage either. Stretches of format 1 have no such record.

**Test.** `ForceRecoveryTest`, and `BackupFolderTest.theTidsOfALostHistoryAreCoveredOnlyAsFarAsItWasBackedUp`.
