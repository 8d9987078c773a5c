# The late undo of a tiny commit in parts was refused as too large

- **Found by** an independent tester (a model), with seed 5058, before any release had it.
- **How it showed.** A commit in parts dropped only an object's reference to itself. Once the stores had let its versions go, `undo --links-only` said that it was over 32 MiB.
- **Cause.** The ledger notes such a commit from its graph, which has no references of an object to itself. So it answered with no parents, which also means that they did not fit.
- **Fix.** It answers that it knows of nothing dropped, and the undo is told that the commit has left the window.
- **Tests.** `LargeTransactionStoriesTest.aLateUndoOfOneThatDroppedOnlyALinkToItselfIsNotCalledTooLarge`.

For the same reason, so late an undo of a commit in parts that also dropped other references puts back only those. That was read from the code, and has no test. It keeps no object from being reachable.
