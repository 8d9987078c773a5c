# A compaction on a full disk stopped every store

**Found by** an independent tester (a model).

**How it showed.** With 7 MiB free and a table of 12 MB, one detach stopped all three stores, again at each start.

**Cause.** The table was rewritten once 1% of it was removed, with no look at the free space. The index did the same, and so does
RocksDB by itself, after every few flushes and as it opens.

**Fix.** All three wait for `Disk.hasRoomToRewrite`: twice their input must be free. Tables open with RocksDB's own compactions off,
and turn them on or off each second. The simulator's tables now need room for what they compact.

| option | why not |
| --- | --- |
| A range at a time | The newest files span all keys, so the first step takes in 64 MB or the whole table |
| RocksDB's `SstFileManager`, with a limit | By our reading it only cancels compactions, and the table then stops writes at 36 new files. With compactions off, writes go on |

**Cost.** While the disk is that full, removed rows keep their space, and reads slow down as files pile up. Each opening writes one more small file.

**Tests.** `SpaceStoriesTest.aTableThatIsLargerThanTheFreeSpaceIsRewrittenOnlyOnceThereIsRoom`, and `CrampedTableTest`.
