# A restored ledger gave the same TIDs again, and lost new commits

**Found by.** An independent tester (a model).

**How it showed.** A leader's clock had once been a day ahead. After a restore of the ledger no store stopped, 300 increments were acknowledged, the counter
read 0, and the status was healthy.

**Cause.** While TIDs are ahead of the day they rise by one, so the restored log left no gap. Feeds and stores compared only TIDs, and the stores skipped the
new records as ones that they had.

**Fix.** A position has its term's random id. Feeds, copies and the leader check it, and the leader jumps past a lost position that it hears of.

**Options and costs.** [histories.md](../histories.md) has the options that were weighed, and the costs.

**Test.** `HistoryStoriesTest.storesStopAheadOfARestoredLedgerThatGivesTheirTidsAgain`. `noCommitOfTheNewHistoryIsLostAndNoTidOfTheOldIsHonoured` has one store
that is not ahead.
