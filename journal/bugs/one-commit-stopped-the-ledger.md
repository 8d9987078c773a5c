# One legal commit stopped every ledger member, again at each restart

**Found by** an independent tester (a model).

**How it showed.** With a `memory-mib` of 1024, a commit replaced 4,000,000 references by as many others. It was acknowledged, and
seconds later all three members ran out of heap. After a restart the collectors asked for it again.

**Cause.** The ledger analyses commits for the collectors. It kept 16 bytes for each of the 8M touches, encoded 18 bytes for each, and
put all of a puller's partitions in one answer. Pullers that waited for the same old commit each had it read and split again. A
collector then decoded its whole share into objects.

**Fix.**
- `Touches` merges the writes' sorted lists, and keeps nothing for an object.
- `PackedUses` takes two or three bytes for an object that only gains or loses a referrer, and is decoded one use at a time.
- Pullers that wait in `OldStretches` share one copy.

The log's format is unchanged, so a database that holds such a commit goes on.

**Not done.** Cutting one partition's share into several records. A copy saves its position with its rows, so half a commit would
need a position of its own. Refusing the commit would have lowered a documented limit.

**Cost.** A heap operation for each touch, in place of a radix sort. It was not timed.

**Test.** `AnalyserTest.theSharesOfACommitTakeLessThanTheReferencesThatItChanges`.
