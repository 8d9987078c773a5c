# An index whose collectors were all lost was never built again

**Found by.** An independent tester (a model).

**How it showed.** Three new collectors replaced three lost ones. Each got at most two partitions, the build started again every 5 s, and nothing was reclaimed.

**Cause.** A node takes in two copies at a time. A lost partition arrives only through a build, and a build needs a collector for every partition.

**Fix.** An index partition whose holders are all dead gets one newcomer outside the limit. Also, a partition that nobody serves takes up no room:
for stores, such partitions held up the repair of all others.

**Options and costs.** Stores get no such newcomer. It would have nothing to copy, and all its copies would start at once when a holder returned.
The index is built on one copy of each partition, and the others are copied from it.

**Test.** `PlacementEndsTest.anIndexWhoseCollectorsAreAllLostIsBuiltOnNewOnes` and `partitionsThatNobodyServesHoldUpNoOthers`.
