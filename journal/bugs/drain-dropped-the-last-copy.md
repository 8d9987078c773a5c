# A drain dropped a partition's last current copy

**Found by.** An independent tester (a model).

**How it showed.** Two stores were down, a third had lost its disk, and only a newcomer served the partition. Draining the newcomer returned at once,
and the partition was never served again.

**Cause.** The planner removed a newcomer that was draining or dead without looking at the other copies. It took a newcomer to be incomplete.

**Fix.** No holder goes until three that stay are caught up. A partition takes as many newcomers as that needs.

**Options and costs.** See [the decision](../placement.md#one-rule-for-giving-up-a-copy). A drain in a degraded cluster now waits.

**Test.** `PlacementEndsTest.aDrainedNewcomerWithTheLastCopyStaysUntilThreeOthersHaveIt`.
