# Every resting overtaker held the rows of its last stretch

- **Found by** an independent tester (a model), before any release had it. In the simulator one collector with 32 partitions held 33 stretches.
- **How it would have shown.** A collector that leads many partitions runs out of heap while the judge is behind in a tangle. A stretch may hold over 50,000 rows.
- **Cause.** After long searches that found nothing, a partition slept inside the stretch, for four times as long for each partition. Nothing bounded how many of a node's partitions searched at once, either.
- **Fix.** A partition only notes when its rest ends. A node has two permits for long searches, and commits that get none are left to the judge.
- **Tests.** `OvertakingMemoryStoriesTest`.
