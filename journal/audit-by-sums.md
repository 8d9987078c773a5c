# The audit compares sums, and marks where the data is

**Problem.** The audit must compare three store copies and three index copies of every partition, and mark 200M objects,
in minutes and beside a live load. The index keeps each edge a second time at its target, so a row-by-row check of
referrers is a shuffle of every edge between all partitions.

**Choice.** Each copy scans its own checkpoint and returns sums of 64-bit hashes. A store also returns, for each target
partition, the sum over its edges into it; added up, these are what that partition's referrers must sum to. The shuffle
shrinks to one number for each pair of partitions. The mark follows references inside a partition at the store, and only
ids that cross partitions pass through the auditor, as bitmaps.

**What is lost.** A mismatch names a copy of a partition, not a row, and `indexMismatches` counts such copies. The remedy,
a rebuild, is the same either way.

**The awkward part** is that the index rightly holds more than the stores: references from reclaimed objects that are not
yet released. Ignoring every reclaimed referrer would need the whole reclaimed set at every partition, and would hide a
real fault, a dead referrer that nothing will ever release and that keeps its target for ever. So a reclaimed referrer is
excused only if its own row, on some copy, still lists the reference. The targets of those references, with the queued
ids, are also exactly the seeds that Coverage names, so the same pass yields the missed orphans.

**Checkpoints are released.** An audit left them to a lease, so every copy kept all that it overwrote or deleted for another minute. A bootstrap had the
opposite fault: it renewed only the store copy that it was reading, so after a minute no other could have taken over. Both now use `Checkpoints`, which renews all
copies every 10 s and releases them at the end.
