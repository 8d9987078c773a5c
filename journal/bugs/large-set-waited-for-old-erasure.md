# After an upgrade, a large set waited for all old regions to be erased

**Found by.** An independent tester (a model), by reading.

**How it showed.** A store with a folder of 0.1.0 freed no large set until it had been over all its regions once.

**Cause.** The cleaner's first loop freed everyday deaths between regions, but no plans, and the purge waits for a plan.

**Fix.** That loop frees plans too.

**Test.** `PlanTest.aLargeSetDoesNotWaitUntilAllThatAnEarlierReleaseLeftIsErased`.
