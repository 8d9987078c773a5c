# Copying a partition stopped the stores that it was copied from

**Found by.** An independent tester (a model), on real processes.

**How it showed.** A folder of 100,000 entries was reordered 1,100 times, and one store was replaced. Both peers ran out of heap, again at
every start.

**Cause.** `OldVersions.list` decoded 4,096 rows before the limit on bytes, or the stripe, was looked at.

**Fix.** It ends at a number of bytes, and gives rows that are not decoded. An answer is 2 MiB or one larger version, and is charged first.
The receiver asks for a larger one apart, once it has the memory. See [the rule](../charging-memory-in-the-stores.md).

**Cost.** Up to two more calls for each object of over 2 MiB.

**Test.** `MemoryTest.aNewCopyIsSentOldListsAFewAtATime` and `aLargeBodyWaitsForMemoryWhoeverReadsIt`.
