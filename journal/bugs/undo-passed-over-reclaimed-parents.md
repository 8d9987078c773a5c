# An undo of links reported success, though its parents had been reclaimed

- **Found by** an independent tester (a model), as a lead: three answers in an overloaded run of `record-check` named nothing as written, reclaimed or skipped.
- **Cause.** Once the stores have let a commit's versions go, the ledger tells what it dropped. The stores leave out reclaimed parents, and the ledger cannot. `LinksUndo` passed over those in silence. It relied on the list of the commit's writes to name them, which is empty once the feed has passed the commit.
- **Fix.** The plan names each such parent as reclaimed, and so does the answer to a repeat. If no parent is left, the undo is `INVALID`, as it is within the window.
- **A wrong guess.** The first stories had the commit's orphans wait for approval, and passed without the fix: the ledger then still lists the commit's writes. They fail if the collectors come back from a long outage, reclaim the parent, and stop again.
- **Tests.** `UndoInAnOutageStoriesTest.anUndoWhoseOnlyParentHasBeenReclaimedIsRefused` and `andOneOfTwoIsNamed` failed first. The overloaded run was not repeated.
