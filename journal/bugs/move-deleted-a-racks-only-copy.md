# A move deleted a partition's only copy on a rack

**Found by.** An independent tester (a model).

**How it showed.** After a store was added to each of three racks, many partitions had two copies on one rack, until a further move mended that.

**Cause.** The copy that leaves is chosen when the move ends, and that choice ignored the newcomer's rack. The test looked only at the final placement.

**Fix.** The choice counts the newcomers' racks, so a holder that shares one leaves first.

**Options and costs.** Recording the intended leaver would add state, and would be wrong once a node has died or returned.

**Test.** `PlacementEndsTest.growingEveryRackNeverTakesAPartitionOffOne`. Every test of that class checks the racks at each change.
