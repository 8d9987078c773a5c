# An ordered rebuild asks for approval if the judge is a window behind

**Open.** Nothing is lost.

- **Found by** `ReleaseTest`'s fleet run on a crowded machine, whose window is 3 s. After its rebuild, 407 orphans awaited approval under a limit of 61,250.
- **Cause.** A story gives the same symptom this way. A build starts at the floor. If the judge has not got there, nobody knows what those commits detached, so their orphans count as the whole database.
- **Not tried.** An ordered build could wait for the judge. It must not wait for ever, since a stuck judge is a reason to order one.
- **Tests.** `StandingQuestionStoriesTest.anOrderedRebuildAsksNothingThoughTheJudgeIsAWindowBehind` is expected to fail. `norDoesItUnderAHold` passes.
- **The benchmark** now rebuilds under a hold that the judge has passed. That avoids the bug, and does not fix it. It no longer has windows end during the build, and its time for a rebuild includes the wait for the judge.
