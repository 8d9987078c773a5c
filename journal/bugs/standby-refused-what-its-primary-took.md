# A standby with small nodes refused a transaction that its primary took

**Found by** an independent tester (a model).

**How it showed.** With nodes of 256 MiB, a transaction of five pictures and 20,000 small objects stopped the standby for good, and it could not be promoted.

**Cause.** The follower filled records of 4 MiB counting 64 bytes for an object, and the ledger counts 200.

**Fix.** The follower weighs objects with the ledger's own `CommitMemory.weigh`, both where it cuts a commit and where it joins small ones.

**Test.** `BackupReplayTest.aNodeWithTheLeastMemoryTakesEachRecordOfManySmallObjects`. The standby of that class now weighs every record as the ledger does.
