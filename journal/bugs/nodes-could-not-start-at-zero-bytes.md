# A node whose disk was at zero bytes could not start

- **Found by** an independent tester (a model), on a store. Collectors and ledger members followed by reading.
- **How it showed.** The node stopped with `No space left on device`, and again at each start. A store's partitions could be neither read nor drained.
- **Cause.** RocksDB writes a manifest and its options whenever it opens a table, and turns the write-ahead log into a file. A ledger member also copies its open log file.
- **The first fix** gave stores a file of 8 MiB, deleted whole at a start and taken again only once twice the reserve was free. It helped once, and not after a burst of writes.
- **Fix.** Every node with data keeps `data/ballast`: 10 MiB for each of three starts, and as much as its tables' write-ahead logs hold, adjusted each second.
  A start takes only what it lacks, and each table takes its log's share as it opens. The file grows back as soon as over 20 MiB is free. `disk_used_bytes` leaves it out.

| option | why not |
| --- | --- |
| Open the tables read-only | It needs a copy that serves without following the log, and reads need a position that moves on |
| Give the space up while the node runs | Whatever is filling the disk would take it |
| RocksDB's `avoid_flush_during_recovery` | By our reading it would trust log pages whose fsync had failed, and it still flushes a full write buffer |
| A fixed file for the largest logs | An eighth of `memory-mib` on every node, nearly always for nothing |

- **Cost.** 30 MiB on each node, and under load up to about an eighth of `memory-mib` more. A ledger member that starts on a full disk is then up, and so commits are refused for its sake, as for a full store.
- **Limits.** If something goes on taking every free byte, a store or member stops at its next write, and the fourth such start fails. A member that has more to catch up with than fits stops again. [Both were taken up later](nodes-stopped-at-zero-bytes.md).
- **Tests.** In `FileSystemsTest`, on a real file system: `aNodeStartsAndServesOnADiskWithNoByteLeftMoreThanOnce`, for each role, and `aTableWithALargeWriteAheadLogOpensOnADiskWithNoByteLeft`.
