# An undo in a pause was refused for work that did not exist

- **Found by** an independent tester (a model), in a checked record and then with a script.
- **How it showed.** A commit replaced one upload by another. Its window ended in a pause, and an unrelated commit followed. The whole undo was refused, because the new upload "may have lost its other paths".
- **Cause.** The index forgets a referrer that has been reclaimed, so `CutOffCheck` trusted it only inside the commit's window. But nothing is reclaimed in a pause.
- **Fix.** The ledger keeps the floor at its last sweep. A commit above that floor is checked as if it were inside its window.
- **Not chosen.** The floor at the start of the pause would not cover a hold, or collectors that are down.
- **What stays.** While a question keeps the undo and other sweeps go on, Winnow cannot tell, and refuses without `--may-detach`.
- **Test.** `LaterWorkStoriesTest.anUploadThatTheCommitLinkedIsNotInTheWayAfterItsWindowHasEndedInAPause`, which failed before.
