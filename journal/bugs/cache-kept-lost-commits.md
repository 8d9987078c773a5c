# The client's cache kept commits that a recovery had lost

**Found by.** An independent tester (a model).

**How it showed.** After a forced recovery, `sync()` returned, and one read showed an object of the lost history beside one of the kept.

**Cause.** `sync()` asked the feed only if the newest commit was later than the cache, and the cache's TID could not go back. A read `at` a lost TID was
answered.

**Fix.** Such a read is `SNAPSHOT_TOO_OLD`. That error, or a newest commit below the cache's TID, empties the cache and sets its TID back. Replies that were
asked for before that are ignored.

**Options and costs.** `sync()` makes one more call when nothing has changed.

**Test.** `ObjectCacheTest`, and for the read `HistoryStoriesTest.noCommitOfTheNewHistoryIsLostAndNoTidOfTheOldIsHonoured`.
