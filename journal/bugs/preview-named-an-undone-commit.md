# Rows of `preview` still named a commit after its undo

- **Found by** an independent tester (a model), who followed the runbook. It said to check that the commit's rows had gone.
- **Cause.** The rows are true, and the runbook was wrong. A story found two kinds: objects that the commit created and never linked, and objects that a later commit dropped from the detached subtree.
  That commit was the last to leave them unreachable, and its undo rightly links neither. The tester's own case was not at hand.
- **Fix.** The runbook says which rows must go, and what the others are. Giving such rows to the undo was rejected, since the operator would then be advised to undo that.
- **Test.** `BlameStoriesTest.afterAnUndoOnlyWhatWasNeverLinkedOrWasDroppedLaterNamesTheCommit` holds the product to the runbook's words. It passed from the start.

Two older suspicions were tried in the same class, and neither holds since the judge: that `explain` blames [the wrong commit for a shared object](explain-blamed-a-move-or-a-build.md),
and that a set which is reachable for moments is [named as in use](short-detaches-named-as-in-use.md).
