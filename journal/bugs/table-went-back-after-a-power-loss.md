# After a power loss, a damaged table could go back unnoticed

- **Found by** reading, and shown on a real file system.
- **How it showed.** A table whose write-ahead log was emptied after a power loss opened at an earlier state, with no error. A store would by then have moved and punched bodies that this state names, and counted as sound until the scrub came by.
- **Cause.** `HighWater`, which tells a damaged log from a torn one, was never fsynced.
- **Fix.** It is fsynced after each save that somebody waits for, which every punch and deletion does.
- **Options.** Fsyncing it at every write would double the tables' fsyncs, also the ledger's, for saves after which nothing is destroyed.
- **Cost.** One more fsync for each awaited save: at most five a second for each partition.
- **Test.** `FileSystemsTest.aTableThatLosesItsLastWriteInAPowerLossIsDamaged`. It covers the table, and not `Saver`'s call.
