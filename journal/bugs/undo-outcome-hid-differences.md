# The outcome of an undo did not say how it differed from its plan

- **Found by** an independent tester (a model), on the page.
- **How it showed.** An object was deleted again while the dialog was open. The undo of links skipped it, and the page said "The references are back". Nothing said that an object which the commit had moved was now in both folders.
- **Cause.** If the plan skips anything, the undo is sent with `skipConflicts`, and so skips whatever is in the way by then. Only the plan listed what was skipped.
- **Fix.** The reply has the plan's lists, and both name what ends in two places. The page and the command print them. The page also compares the reply with the plan that it showed, and names each difference.
- **Not chosen.** Sending the plan's list, so that any other conflict refuses the undo. Putting back the rest is what the operator asked for, and under a busy parent a refusal could repeat forever.
- **Test.** `OutcomePageTest.anUndoOfLinksNamesAllThatDiffersFromItsPlan`.
