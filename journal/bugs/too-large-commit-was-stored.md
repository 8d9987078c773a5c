# A commit was refused as TOO_LARGE and then stored

**Found by** an independent tester (a model).

**How it showed.** The first attempt waited in a frozen gateway with more memory. After an election, a small gateway refused the repeat for good. The first then thawed and committed.

**Cause.** A new leader has no counters from a silent gateway, and `LargeCommits` took a heap that was not known for one that was too small.

**Fix.** Such a gateway may have the memory, so the answer is `UNAVAILABLE`.

**Cost.** While a listed gateway has been silent since the election, a commit that is too large for all the others is `UNAVAILABLE` there, and not `TOO_LARGE`.

**Test.** `RepeatedCommitsTest.aGatewayWhoseHeapIsNotKnownMayHaveTakenTheCommit`.
