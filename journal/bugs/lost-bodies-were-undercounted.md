# The status undercounted the lost bodies that it did not name

**Found by** an independent tester (a model).

**How it showed.** A blocker ended with "and 25 more" when 1,998 bodies were lost.

**Cause.** It counted the ids that the stores had named, at most 16 for a partition.

**Fix.** It takes the stores' counts.

**Test.** `TransferStoriesTest.theStatusCountsTheLostBodiesThatItDoesNotName`.
