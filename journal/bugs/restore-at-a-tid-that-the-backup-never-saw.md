# `restore --at` a lost TID gave the kept history's state

**Found by** a model, by reading the code.

**How it showed.** The ledger is restored from a copy that is newer than all that the backup has read. The backup rightly goes on, but it counted the lost TIDs as covered, and gave an older state for them.

**Cause.** Only a backup that [began anew](restore-at-skipped-lost-commits.md) noted the gap in the ledger's TIDs.

**Fix.** Each step takes the ledger's gaps into the catalog, and no TID inside one is covered. The refusal says which TID to take.

**Other options.** A new stretch at each gap would cost a scan for each outage.

**Cost.** Nothing tells such a gap from an outage of over 5 s, so `--at` a time inside an outage is refused too, as a read at it is.

**Test.** `BackupFolderTest.aGapInTheLedgersTidsIsNotCoveredEvenOnceTheLedgerHasForgottenIt`.
