# An upgrade under a pause forgot a pending approval, and a partial re-link then let the rest go

- **Found by** an independent tester (a model), on real processes.
- **How it showed.** In the earlier release, a detach of two tops of 900 waited under a limit of 1,000. The operator paused, upgraded, re-linked one top and resumed. The other 900 went at once.
- **Cause.** Earlier releases kept the question in memory, and the new one asked only from a sweep. None runs under a pause or a hold, so the first count came after the re-link.
  Release 0.1.0 also did not note which commit a due candidate was owed to, so its candidates counted one by one.
- **Wrong guess.** The lead was first closed as harmless, since the question is asked on `resume` before anything goes. That overlooked the re-link in between.
- **Fix.** `PausedCount` counts each due candidate once while sweeps are stopped, and asks. When an index opens, due candidates with no commit are grouped by their last due TID.
- **What it costs.** Where the limit can bind, the collectors search during a pause as they otherwise would, and again after it. Opening an index reads its due lists twice.
- **Left.** A re-link in the seconds before that count, or one that comes before a detach is due and has been counted, leaves a rest that counts by its own size. After an upgrade, wait until the status lists the approval again.
- **Tests.** In `SweepQuestionStoriesTest`: `aDetachThatFallsDueDuringAPauseIsAskedAboutMeanwhile` and `aLimitThatIsLoweredDuringAHoldAsksAboutWhatIsDue`. The mutant is `count_while_paused`.
