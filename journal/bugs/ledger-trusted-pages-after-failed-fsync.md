# A ledger member trusted the page cache after a failed fsync

**Found by** a model, by reading. It was not seen on a real disk.

**Cause.** After a failed fsync, Linux may keep the unwritten pages in its cache, marked clean. A member that a supervisor restarted
read them, fsynced the file again to no effect, and counted the entries as durable.

**Fix.** `Segment.seal` writes what it has checked of the open file to a new file, fsyncs that, and renames it. A closed file was
fsynced before it got its name. Writing the same bytes in place was not chosen, since it relies on blocks that have just failed.

**Cost.** Up to 4 MB more to write at a start.

**Test.** `DamagedLogTest.aRestartWritesTheOpenSegmentAnewRatherThanTrustItsPages`. It zeroes the old file through a second link; it does not make an fsync fail.
