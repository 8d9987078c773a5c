# An undo of a move's links took back a delete at the new place

- **Found by** a developer (a model), who read the code. A simulator story confirmed it.
- **How it showed.** Commit T moves a document from folder A to folder B. A later commit deletes it from B. `undo --links-only` of T put it back in A, with no conflict. Nothing was lost, but a deleted document was reachable again.
- **Cause.** `LinksUndo` counted only later drops from the parent that T dropped the object from. Neither the ledger's history of drops nor a store's note of dropped links said what T added.
- **Fix.** The ledger notes, with each drop, where the same commit added the object. `MovedObjects` puts an object in the way if every such place has dropped it since, and lacks it now. So undoing the delete first clears the way.

| option | drawback |
| --- | --- |
| Count a later drop from any parent | One change to a list of favourites blocks the return of a folder |
| Count a later drop from any object that T wrote | The same, if T also saved that list. `--skip-conflicts` would then leave in the trash what should come back |
| Compare the snapshots before and after T | They are gone once T has left the window, while a pause or a question still keeps the undo |
| Ask whether the object is reachable now | It is exact about a second move, but an undo of links must work without a collector |

- **Cost.** 16 bytes in the ledger's history for each moved reference, and one more question to the ledger in each undo of links. An object that was moved on to a third place is in the way too, as it is when it leaves the old parent again.
- **What is left.** Nothing is noted for a move from before the cluster version was 5, since that would change rows that 0.3.0 must read.
- **Tests.** `LaterWorkStoriesTest.anUndoOfAMovesLinksTakesBackNoDeleteAtTheNewPlace` failed before. The oracle has the rule too.
