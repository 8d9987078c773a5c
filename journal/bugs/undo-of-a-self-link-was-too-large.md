# The late undo of a tiny commit in parts was refused as too large

- **Found by** an independent tester (a model), with seed 5058, before any release had it.
- **How it showed.** A commit in parts dropped only an object's reference to itself. Once the stores had let its versions go, `undo --links-only` said that it was over 32 MiB.
- **Cause.** The ledger notes such a commit from its graph, which has no references of an object to itself. So it answered with no parents, which also means that they did not fit.
- **First fix, since deleted.** It answered that it knew of nothing dropped. If the commit had dropped other references too, the undo put back only those, and said nothing.
- **Fix.** The graph now says which writes drop a reference to their own object, in the byte that told creations.
- **Tests.** `LargeTransactionStoriesTest.aLateUndoPutsBackAnObjectsLinkToItself`, whose two cases failed before.
