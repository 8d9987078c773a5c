# The check of a whole undo can outlast the command (open)

- **Found by** an independent tester (a model), on real processes, on a crowded machine.
- **How it shows.** A commit adds a reference to the end of a chain of 40,000. `winnow undo` gets no answer in 15 s and fails, leaving the outcome open. The undo is made later, so a second run is refused because the objects "have been written again". Neither message names `--may-detach`, which skips the check.
- **Cause.** `PathsAfterUndo` makes a round trip for each step to the root, and `CutOffCheck` has no deadline.
- **Options, none of them built.** A deadline would refuse large undos that are safe, and send the operator to the unchecked form. A collector could give many steps in one answer. The search could be left out while nothing has been committed since, if the ledger could watch for that.
- **Test.** `LaterWorkStoriesTest.theCheckOfALongChainEndsBeforeTheCommandGivesUp` is expected to fail.
