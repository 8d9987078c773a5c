# An undo in a pause was refused for work that did not exist

- **Found by** an independent tester (a model), in a checked record and then with a script.
- **How it showed.** A commit replaced one upload by another. Its window ended in a pause, and an unrelated commit followed. The whole undo was refused, because the new upload "may have lost its other paths".
- **Cause.** The index forgets a referrer that has been reclaimed, so `CutOffCheck` trusted it only inside the commit's window. But nothing is reclaimed in a pause.
- **Fix.** The ledger keeps the floor at its last sweep. A commit above that floor is checked as if it were inside its window.
- **Not chosen.** The floor at the start of the pause would not cover a hold, or collectors that are down.
- **The fix caused a bug,** which another independent tester (a model) found. The window had also vouched that the ledger still knew every later drop. For a commit that only a question kept, it had forgotten them after ten minutes, so the undo could detach later work.
  Such an undo is refused again without `--may-detach`. `aLaterMoveIsStillInTheWayOnceOnlyAQuestionKeepsTheUndo` shows it.
- **Test.** `LaterWorkStoriesTest.anUploadThatTheCommitLinkedIsNotInTheWayAfterItsWindowHasEndedInAPause`, which failed before.
