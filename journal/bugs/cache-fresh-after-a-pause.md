# The client's cache answered from before a pause

**Found by.** An independent tester (a model).

**How it showed.** An application was frozen for 8 s. Just afterwards its cache gave a body that had been replaced 6 s before.

**Cause.** Any reply made the cache fresh, also the first of many that had waited in the socket.

**Fix.** A reply keeps a fresh cache fresh. Once it is stale, only a whole `sync()` makes it fresh, as of when that began.

**Options and costs.** Dating replies would need clocks that agree. The first read after a silence now always syncs.

**Test.** `ObjectCacheTest.anOldReplyThatEndsASilenceDoesNotMakeItFresh`.
