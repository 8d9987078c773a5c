# A copy forgot ids that it had just reclaimed

**What went wrong.** A changed row of runs is written only when a fold moves past it, and until then only the cache held it. The cache drops its lowest row. So a fold that halved the lowest of over 256 rows,
and then read the lower half, lost the upper one. It read that again from the table, as it was before the split, and wrote it back. Two rows then covered the same blocks, and the stale one hid the fold's first ids.

**How it was found.** An independent tester (a model) read the cache's eviction against the delayed write. In `ReclaimedIdsTest`, 100 of 301 ids were then no longer reclaimed. No earlier test had that many rows and bitmaps together, and no release had the bug.

**The fix.** Look-ups try the unwritten row before the cache.
