# Orphans that fall due wait for the whole build

- **Found by** an independent tester (a model), on real processes. It is open.
- **Cause.** Every index copy stops at a build's marker, and the ledger refuses sweeps until the new index has passed its audit.
- **Options, none of them tried.** After a loss or an alarm there is no index to trust, so nothing can safely be reclaimed. After an operator's order the old one is sound, and could go on beside the new.
  Each collector would then run two generations of a partition, the new one would have to follow sweeps and verdicts that it did not make, and the ledger would keep two judges' positions.
- **Test.** `ReclaimingGoesOnStoriesTest.anOrphanGoesWithinTenMinutesThoughABuildTakesLonger` is expected to fail.
