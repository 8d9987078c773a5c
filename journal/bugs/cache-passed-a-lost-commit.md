# The cache kept a lost commit for ever

**Found by** an independent tester (a model).

**How it showed.** The gateway with its subscription froze, `sync()` took the cache to a newer commit, and a forced recovery lost that commit. Afterwards the cache still showed it, beside objects that did not have it.

**Cause.** The subscription went on from its own older TID, which the new history has too. Its next commit moved the cache past the lost TID, so nobody ever asked the feed about that.

**Fix.** A reply moves the cache only from the very commit that it is at. Otherwise the cache counts as stale and subscribes from its own TID, which the feed refuses if it is lost. Emptying it at once would also work, but would judge the history in a second place.

**Test.** `ObjectCacheTest.aSubscriptionThatWasBehindALostCommitDoesNotCarryTheCachePastIt`.
