# An ordered rebuild asks for approval if the judge is a window behind

**Open.** Nothing is lost.

- **Found by** `ReleaseTest`'s fleet run on a crowded machine, whose window is 3 s. After its rebuild, 407 orphans awaited approval under a limit of 61,250.
- **Cause.** A story gives the same symptom this way. A build starts at the floor. If the judge has not got there, nobody knows what those commits detached, so their orphans count as the whole database.
- **Tried once.** The ledger started the build at the last judged commit, below the floor. The oracle then stopped the story with `WRONG_VERDICT`, for old garbage as of another TID than it expected. That may be only the oracle's assumption, so it proves nothing. We dropped it, since the stores need not keep every version below the floor.
- **Not tried.** An ordered build could wait for the judge. It must not wait for ever, since a stuck judge is a reason to order one. The judge would have to go on until the marker, and now stops at the order. Waiting cannot pass the story, whose judge is stuck until the marker.
- **Tests.** `StandingQuestionStoriesTest.anOrderedRebuildAsksNothingThoughTheJudgeIsAWindowBehind` is expected to fail. `norDoesItUnderAHold` passes.
- **The benchmark** now rebuilds under a hold that the judge has passed. That avoids the bug, and does not fix it. It no longer has windows end during the build, and its time for a rebuild includes the wait for the judge.
