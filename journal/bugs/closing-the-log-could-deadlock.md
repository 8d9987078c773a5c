# Closing the ledger's log could deadlock

**Found by** reading. Ratis's RATIS-2719 is a deadlock on closing the log. We could not open that report, but the source of 3.3.1 has one.

**Cause.** `SegmentedRaftLog.close` takes the log's lock, and then waits for the thread that trims its cache. That thread may be waiting for the same lock, and cannot be interrupted there.
A member closes its log whenever it has copied the leader's state, so it would never have come back.

**Fix.** `Eviction` replaces that thread with one that has another do the trimming. Stopping it just before our own close would have missed the closes that Ratis begins.

**Test.** `EvictionTest.theTrimmingThreadEndsWhileATrimWaitsForTheLogsLock`.
