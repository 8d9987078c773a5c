# A limit that was lowered around a rebuild missed the rest of an old detach

- **Found by** a random seed. It was first excused in the oracle, as the manual's rule for old garbage. An independent tester (a model) found that excuse unjustified: the promise is about the commit's size, "however few are left".
- **What it took.** A detach within the limit of its time, whose window was over and whose orphans still waited, as under a pause. Then a rebuild, and a lower limit whose question had not been put by then. All old garbage together had to be within the new limit.
- **Cause.** A commit's size is only in the index's marks. Old garbage counted as one commit of its own size, unless a question stood or a commit was never judged.

| option | built | result |
| --- | --- | --- |
| Count old garbage as the whole database if the limit was set after the base | no | Misses a limit that is lowered once the build has ended, and asks about an import's garbage |
| Let the ledger remember the largest size that is not yet settled | no | Orphans that a later use keeps outlast that memory |
| Give old garbage a larger size in its marks | no | `preview` and the status sort by that size |
| Carry the old index's marks through a build | no | A build may be there because they are wrong or lost |
| Remember the largest size ever, and whether the present limit has been compared with every pending commit (`ForgottenSizes`, `LimitReviewed`) | yes | The story passes, and the oracle's excuse is gone |

- **What it costs.** After a limit is set during or after a build, that build's old garbage can await approval because of a large commit that is long gone. One more record is logged when a limit is set.
- **Test.** `WindowReplayStoriesTest.theRestOfAnOldDetachWaitsUnderALimitThatIsLoweredAfterARebuild`, which failed before. Random seeds check a limit that is lowered before a build, but not one that is lowered after it.
