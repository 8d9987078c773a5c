# A limit that is lowered after a rebuild misses the rest of an old detach (open)

- **Found by** a random seed. It was first excused in the oracle, as the manual's rule for old garbage. An independent tester (a model) found that excuse unjustified: the promise is about the commit's size, "however few are left".
- **What it takes.** A detach within the limit of its time, whose window is over and whose orphans still wait, as under a pause. Then a rebuild, and a lower limit whose question has not been put by then. All old garbage together must be within the new limit.
- **Cause.** A commit's size is only in the index's marks. Old garbage counts as one commit of its own size, unless a question stood or a commit was never judged.

| option | built | result |
| --- | --- | --- |
| Count old garbage as the whole database if the limit was set after the base | no | Misses a limit that is lowered once the build has ended, and also asks after a limit was raised |
| Let the ledger remember the largest size that is not yet settled | no | Orphans that a later use keeps outlast that memory |
| Count old garbage as the most that the earlier limit allowed | no | Covers every case, if the ledger keeps the loosest limit since the last review. `preview` and the status sort by that size, so they would need another |
| Carry the old index's marks through a build | no | A build may be there because they are wrong or lost |

The third is the one to build. The oracle's excuse, `judgedUnderEarlierLimits` in `LargeDetaches`, must go with it.

- **Test.** `WindowReplayStoriesTest.theRestOfAnOldDetachWaitsUnderALimitThatIsLoweredAfterARebuild` is expected to fail.
