# A store whose disk was at zero bytes could not start

- **Found by** an independent tester (a model).
- **How it showed.** A store stopped with `No space left on device`, and again at each start. Its partitions could be neither read nor drained.
- **Cause.** RocksDB writes a manifest and its options whenever it opens a table.
- **Fix.** While its disk has room, a store keeps a file of 8 MiB, `data/ballast`. A start with less free than that deletes it. `disk_used_bytes` leaves it out.
- **Options.** Opening the tables read-only would need a copy that serves without following the log, and reads need a position that moves on.
  Giving the space up while the node runs would lose it to whatever is filling the disk.
- **Limits.** It helps once, until the disk has had room again. A table that had more than 8 MiB in its write-ahead log needs more. Commits are refused until an eighth of the reserve is free. Ledger members and collectors have no such file.
- **Test.** `FileSystemsTest.aStoreStartsAndServesOnADiskWithNoByteLeft`, on real processes.
