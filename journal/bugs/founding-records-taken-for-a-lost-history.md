# A copy that had saved only a database's founding records was taken for one of a lost history

- **Found by** the simulator, in 2 of 4,000 seeds, once a restored ledger had been made to pause reclaiming.
- **How it showed.** After a power cut in a new database's first seconds, reclaiming paused itself: "the ledger is an older copy".
- **Cause.** The founding records precede the first `NewLeader`, so a position among them has no term. `Lineage` took any such position past the first term's start for an earlier release's lost commit.
- **Fix.** If the first term began with an empty log, no earlier release has written to it, and a position with no term is of this history.
- **A wrong guess.** We first suspected a topology from a term that had never committed. Printing the position showed a term of 0.
- **Test.** `LineageTest.aPositionAmongTheFoundingRecordsIsOfThisHistory`. Seeds 1275 and 2703 failed without the fix, and pass with it.
