# Any later drop refused the undo of a rescue

- **Found by** an independent tester (a model), on real processes.
- **How it showed.** A commit took a picture out of the trash. Another page showed it for a while and dropped it. The undo of the first commit was a conflict, though the manual allows it.
- **Cause.** The check took every later drop of a reference to the picture for a lost path from the root, even if that reference was newer than the commit, or came from another orphan.
- **Fix.** The ledger names the parents of those drops. `PathsBeforeCommit` searches the graph with them put back, and reads the parents on any path that it finds as they were before the commit.
- **Options.** Noting every added reference in the ledger would work past the window too, but most commits add some, and it keeps only those that drop. The marks say who is detached now, not then.
- **Left.** Once the commit has left the window, that snapshot has gone, and a dropped reference from a reachable parent counts as an old one. `--may-detach` makes that undo. `evenOnceTheWindowHasEndedInAPause` is expected to fail.
- **Tests.** `LaterWorkStoriesTest.orWhileItIsShownElsewhereForAWhile` and `orWhenAnotherOrphanHasDroppedIt`. Inside the window, the oracle no longer accepts such a refusal.
