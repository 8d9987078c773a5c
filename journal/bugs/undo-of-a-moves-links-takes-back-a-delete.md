# An undo of a move's links takes back a delete at the new place (open)

- **Found by** a developer (a model), who read the code. A simulator story confirms it.
- **How it shows.** Commit T moves a document from folder A to folder B. A later commit deletes it from B. `undo --links-only` of T puts it back in A, with no conflict. Nothing is lost, but a deleted document is reachable again. A whole undo refuses, since B was written again.
- **Cause.** `LinksUndo` counts only later drops from the parent that T dropped the object from. Neither the ledger's history of drops nor a store's note of dropped links says what T added.
- **Test.** `LaterWorkStoriesTest.anUndoOfAMovesLinksTakesBackNoDeleteAtTheNewPlace` is expected to fail.

These options were weighed, and none has been built.

| option | drawback |
| --- | --- |
| Count a later drop from any parent | One change to a list of favourites blocks the return of a folder |
| Count a later drop from any object that T wrote | The same, if T also saved that list. `--skip-conflicts` would then leave in the trash what should come back |
| Compare the snapshots before and after T | They are gone once T has left the window, while a pause or a question still keeps the undo |
| Have the ledger note, with each drop, where the same commit added the object | It changes the ledger's rows, and adds work to each commit that drops. It is the only one that is exact, so it is the one to try |
