# A rebuild shortened the reclaim lag

- **Found by** an independent tester (a model): under a pause, 51 s were shown for a detach that was 135 s old.
- **Cause.** A build dates all old garbage by its base, and the ledger moved the lag up to when that fell due. The oracle takes the base for a use too, so it agreed.
- **Fix.** The lag stays where it was, and goes on growing, until the old garbage is settled.
- **What it costs.** The new index cannot tell which of the old garbage is the oldest. If that one is linked again, the rest still counts from its date.
- **Test.** `ReclaimLagStoriesTest.aRebuildAndARestartUnderAPauseKeepTheLag`, which showed 29 s for 107.
