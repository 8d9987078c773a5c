# The cache showed an object as reclaimed after a recovery had brought it back

- **Found by** a model, by reading.
- **How it showed.** A forced recovery lost a sweep and no commit. The cache's TID was still good, so it kept `RECLAIMED`, also after `sync()`. A relink would not have ended that, since it writes only the parent.
- **Fix.** `RECLAIMED` is never cached. Emptying the cache at each recovery would need the epoch in the feed's replies.
- **Cost.** Each read of a reclaimed id goes to a gateway.
- **Tests.** `ObjectCacheTest.anObjectIsPresentAgainAfterARecoveryThatLostOnlyItsSweep`. `HistoryStoriesTest.aRecoveryThatLosesOnlyASweep…` shows that a cluster does what that test's stand-in does.

**A related lead was no bug.** The feed does not go on in a database that was wiped and founded again, since [TIDs from before the founding are refused](restored-cluster-answered-an-old-tid.md).
`HistoryStoriesTest.theFeedDoesNotGoOnInADatabaseThatWasWipedAndFoundedAgain` shows it. If the old database's clock was ahead, its TID is `INVALID` until the new log passes it, and then [is no commit's](feed-takes-a-tid-of-a-parallel-cluster.md).
