# Followers kept the whole log on their heaps

**Found by** an independent tester (a model).

**How it showed.** With two stores down and a light load, both followers ran out of heap after 15 minutes.

**Cause.** Ratis trims its cache when a segment closes by size. Under a light load `SegmentRoller` closes them all by age, and our own
trim, `Eviction`, ran only on the leader.

**Fix.** Every member trims, after each roll. **Cost:** a follower reads older segments from its disk, as it does under a heavy load.

**Test.** `EvictionTest.segmentsThatCloseByAgeDoNotPileUpInAFollowersCache`.
