# The ballast's surplus could keep a disk full

- **Found by** an independent tester (a model), by reading.
- **Cause.** The ballast grows with the write-ahead logs, also into the reserve, and never shrank on a full disk. After a burst of writes, space that no start needed could keep commits refused.
- **Fix.** On a full disk it gives up any surplus of over 1 MiB, unless less than 1 MiB is free: whatever took the last bytes would take that too.

| option | why not |
| --- | --- |
| Never grow into the reserve | A node on a full disk is the one that needs the space for its next start |
| Shrink only if that ends the fullness | Inside the reserve, the free space still decides which commits are taken |

- **Test.** `FileSystemsTest.aFullDiskGetsTheBallastsSurplusBackUnlessEveryByteIsTaken`, on a real file system.
