# The ledger took a collector's record from a lost history

**Found by.** A model, reading the code for readers of a position.

**How it showed.** It was not seen. In 16 seeds the copy always stopped before its call was repeated; on real threads it need not.

**Cause.** A call to the ledger is repeated across an outage. A `Release` that was worked out before a restore would drop, from the index, the references of
objects that are alive again.

**Fix.** What a copy submits carries its position, and the leader refuses a lost one.

**Options and costs.** Ending every call at a new gap would also end those that only outlast an outage.

**Test.** `HistoryStoriesTest.aReleaseFromTheLostHistoryIsNotTaken`.
