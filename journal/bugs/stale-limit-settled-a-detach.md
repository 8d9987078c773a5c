# A limit that was lowered just before a window ended did not count that detach

- **Found by** the simulator: seed 1523, at commit 275427a. Later changes moved the seed's timing, so it passed, and the bug stayed.
- **How it showed.** The limit was lowered to 2 about 0.3 s before a commit's window ended. Its eight orphans later went under another commit's approval.
- **Cause.** A partition used the ledger's terms for up to a second. A sweep with the old limit did not count, kept the commit's top because an earlier commit's orphan supported it, and settled it.
  The gate refuses a set that was found under a higher limit, but it never sees a candidate that is kept. Once the cursor had passed, nothing knew of that commit.
- **Fix.** A due sweep uses only terms that were fetched after the floor had reached its horizon (`Approvals.terms`).
- **Wrong guess.** The first story passed on the old code: the set fell due before the cursor had moved, so the commit was still found. More saves were needed.
- **What it costs.** A partition asks the ledger about once for each gathering of candidates, where it asked once a second. That is up to five times as often with few partitions, and the same with 480 or more.
- **Test.** `SweepQuestionStoriesTest.aLimitThatIsLoweredJustBeforeTheWindowEndsCountsWhatTheSearchKeeps`. Before the fix, the question named the earlier commit.
