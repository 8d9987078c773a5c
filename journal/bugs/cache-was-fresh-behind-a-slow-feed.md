# The cache counted as fresh behind a slow feed

**Found by** a model, by reading the code.

**How it showed.** While replies of the feed kept arriving, reads never caught up first, however old those replies were.

**Cause.** Each reply counted as proof of freshness.

**Fix.** The follower asks for the newest TID, at most twice a second. Once the cache has reached the answer, it is fresh as of the question. A flag in the reply would not do, since the reply itself waits in buffers, and comparing TIDs with the time of day would trust two clocks.
It costs up to two empty reads a second for each cache.

**Test.** `ObjectCacheTest.aFeedThatKeepsComingButStaysBehindDoesNotKeepItFresh`.
