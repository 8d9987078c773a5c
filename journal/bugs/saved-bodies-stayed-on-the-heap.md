# A store that caught up on large commits ran out of heap

**Found by.** An independent tester (a model), on real processes.

**How it showed.** A store replayed 56 commits of 13 MiB, each to another partition, and stopped twice before it got through.

**Cause.** Saved bodies stayed in memory until their partition's next save, up to 5 s later. And each partition could pass its own limit of
unsaved changes by one commit, all at once.

**Fix.** Bodies leave memory once they are written. A lane stops applying while its partitions together are more than its share of 32 MiB
past their limits.

**Cost.** After a very large commit, the other partitions of its lane wait for its save.

**Test.** `MemoryTest.aSavedBodyLeavesTheHeapWithoutWaitingForTheNextSave` and `UnsavedTest`.
