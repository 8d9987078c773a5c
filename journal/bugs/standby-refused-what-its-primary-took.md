# A standby refused what its primary took

**Found by** an independent tester (a model).

**How it showed.** With nodes of 256 MiB, a transaction of five pictures and 20,000 small objects stopped the standby for good, and it could not be promoted. With a full disk, it refused the detach that would have freed it.

**Causes.** The follower filled records of 4 MiB counting 64 bytes for an object, and the ledger counts 200. And the ledger took every replayed record for a commit that grows, since only a store knows what it replaces.

**Fix.** The follower weighs objects with the ledger's own `CommitMemory.weigh`, both where it cuts a commit and where it joins small ones.
A full disk takes replayed records down to a quarter of its reserve, as it takes a re-link. Telling growth from detaching would not help, because the standby reaches a sweep only through all commits before it. Going down to an eighth, as a detach may, would leave no room to delete anything after a promotion.

**Still open.** Neither has had a real attempt, since each needs a new request or record.
- A list that edits have grown past one commit is sent whole. Nodes of 256 MiB refuse one of over about 600,000 references. Waiving the limit could kill the ledger, which is worse than waiting. The record needs edits.
- The follower does not ask for room before a commit of several records. A disk that runs out inside one leaves the standby unpromotable until it has room. A standby whose reserve cannot take all that comes before the next sweep also waits for more disk.

**Tests.** `BackupReplayTest.aNodeWithTheLeastMemoryTakesEachRecordOfManySmallObjects`, whose standby weighs every record as the ledger does, and `DiskRoomTest.aFullStandbyTakesItsPrimarysCommitsButLeavesAQuarterOfTheReserve`. Two tests in `BackupReplayTest` are expected to fail.
