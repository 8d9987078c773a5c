# What the code assumes of its libraries and disks

The simulator runs on models of Raft, RocksDB, the network and the file system, so it cannot find a place where a model is
kinder than the real thing. The finished code was read against Ratis 3.3.0's source (the log worker, the gRPC appender and
its channels) and RocksDB's description of its recovery modes, and then tried on real processes and loop-mounted ext4. A second pass
read RocksDB's options, log reader and crash-test settings (11.9, one minor version after ours), Armeria's defaults and connection limit (also
newer than ours), the manual of `fallocate`, and PostgreSQL's accounts of failed fsyncs. Netty and the gRPC client were checked only by reading our use of them and by trial.

## Faults found

| assumed | in fact | now | test |
| --- | --- | --- | --- |
| A table that opens holds all that was fsynced | A damaged write-ahead log opens at an earlier state, with no error | `HighWater` | `TableTest` |
| Empty ledger folders mean a new cluster | Or volumes that were not mounted. Stores then deleted their data | `Origin` | `OriginTest` |
| Ratis replaces a dead connection | It sets no keepalive, and only logs a request that times out | `Redial` | `SilentLinkTest` |
| A commit that does not grow takes no space | The old version stays for a window. 16 rewrites of 2 MB stopped a full store | Only detaching and emptying are taken | `SpaceStoriesTest` |
| Ids stay below 2^48 | A forced recovery moves them to about 2^51, so no later backup could be restored | Any id below 2^62 | `ImportFileTest` |
| An `IdSet` takes any ids | It is quadratic in distinct high words. One commit with 1M random references held a gateway's lane until it was stopped, over a minute later | Sorted arrays there: refused in 3 s. Later the set became a sorted map, which also lifted the import's limit on spread | `BadInputStoriesTest`, `IdSetTest` |
| A table that reaches its high-water mark holds all below it | A manifest that has lost its end opens without the files that it no longer names, and with the newest log: rows 1 and 2 were gone, and 3 was there | `track_and_verify_wals` | `TableFuzzTest` |
| A request's bytes bound its memory | Armeria hands over an object for each chunk, however small. Found by reading | One array for the body | `LimitsTest` |
| `ca.pem` is as durable as the secret beside it | It was never fsynced, and a real power loss left it empty | Fsynced | none |
| 80 MiB bounds an import frame | 20M records of 4 bytes exhausted a 1 GiB heap | 100,000 records a frame | `ImportFileTest` |
| Netty's threads close their sockets as they end | Not a thread that is told to stop in the middle of a task, when there is no quiet period. A node restarted in one process found its port taken | The sockets are closed first | `SocketThreadsTest` |
| Ratis changes its term and vote under one lock | A candidate locks a wrapper of the server, and not the server. [Below](#two-writers-of-one-vote) | `VoteFile` | `VoteFileTest` |

The limit on ids was in no library. Each feature had its tests, and it showed only when the runbook's two procedures were set side by side.

### Two writers of one vote

Both readings missed this. A new cluster on a crowded machine lost a member 3 s into its first election: `raft-meta.tmp` was gone when Ratis came to rename it,
which counts as a failed disk. No fault run had met it. In Ratis 3.3.0, `LeaderElection` synchronizes on its own adapter, so a member can raise its term
while it answers another candidate. Both write one temporary file. Two threads reproduce the exception at once.

By reading, it cannot make two leaders: the answer ends the member's own candidacy, under the lock that becoming leader needs. But it could stop a second member in
just the election that follows the loss of a first, or leave the older term on the disk.

| option | why not, or why |
| --- | --- |
| Take that one exception for a refused vote | The two writers would still overwrite each other |
| Take the election's lock in `Gate` | An answer waits for the election's thread to end, which needs that lock |
| An older Ratis | Everything else was read and tried against this one |
| **Put the server's lock around the file, and drop a write that was overtaken** | It needs one private field. `VoteFileTest` fails if a later Ratis moves it |

### A table that goes back

The comment on `PointInTimeRecovery` said that an earlier state is a true past state, from which a copy catches up. That
holds for rows, and not for the files beside them. A store has punched pages and deleted segments for the later state, and
where the rewriter moves a body is not in the log, so replay does not bring it back. Checksums kept the holes from being
served, but the copy counted as sound until the weekly scrub came by. The ledger was safe: a state that ends before its Raft
log begins already counted as damage.

| option | why not, or why |
| --- | --- |
| `TolerateCorruptedTailRecords` or `AbsoluteConsistency` | By RocksDB's description they refuse a log with a bad record, as power loss may leave on all three copies at once. Neither notices a log that is missing or cut at a record's end |
| **The sequence number, in a file of its own** | Written after each fsync and never fsynced, so it can lag but not lead. One 16-byte write a save. It missed damage to the last few seconds before a power loss, [and now is fsynced before a punch](bugs/table-went-back-after-a-power-loss.md) |

With four bytes overwritten in each of a store's write-ahead logs, it reported four damaged partitions and had copied them
1.4 s later.

### A gap in the middle

RocksDB takes a manifest that ends early for a torn write. The log that its lost edit had retired is deleted by then, and the next log is
replayed regardless, so the sequence number is as high as ever. A test that cuts, garbles and deletes each of a table's files found it at once.

| option | why not, or why |
| --- | --- |
| `track_and_verify_wals_in_manifest` | It keeps its evidence in the file that is damaged |
| A counter in the table, raised by a merge in every write and compared with the sequence number | It depends on nothing new, but adds a row that every scan and copy must hide |
| **`track_and_verify_wals`** | Each log names the one before it. Recovery stops at a missing one, and the high-water mark then sees it |

RocksDB calls the option experimental, and its own crash test leaves it off. A false alarm would have a sound copy fetched again, and
on all three copies at once it would stop the partition. Every write here is fsynced, so a log is whole before the next begins,
which should rule that out. The counter is the fallback.

**That fix was wrong, and the counter replaced it.** RocksDB gives the first log after an open no predecessor, so the option is blind from a restart until the next
flush. The test had never reopened its table. A trial of 0.1.0 cut 20 bytes from a restarted collector's manifests, and 102 of 200 reachable objects were reclaimed. Each write now stores
its ordinal and adds one to a merged sum, in two rows above every caller's keys. Comparing the sum with RocksDB's own sequence number would save a row, but would rest on the library again, and
would need a base for tables of 0.1.0; with two rows of its own, both are simply absent there.

The same trial showed a second loss. As soon as RocksDB may write, it deletes the files that its manifest does not name, and with `CURRENT` missing it creates an empty table over them. So a table is first opened read-only and
checked, and `salvage` opens nothing else. The price is that a start reads each write-ahead log twice.

### A ledger that starts again

The guess was that stores were safe, since a position that the log never had makes a copy stop and keep its data. With three
stores that is so. With a fourth, the new ledger gave it partitions, which it replayed as empty, and the others then had a
"sound peer" to copy: their folders went from 3.2 MB to 260 KB.

The ledger could ask the stores before it founds a database, but those that hold data may be the ones that start last. So the
check is on each node: the topology carries the TID at which its database was founded, a disk keeps the first that it sees,
and any other stops the node. The same trial now leaves the folders as they were, and the audit is clean once the ledger's
folders are back.

### Silent Raft connections

After a cut of 15 s, a fault run saw a member wait 8 to 10 s more for Raft, while other links were back in 3. Ratis builds its
gRPC channels itself, with no way to set a keepalive. `Redial` replaces a peer's channels after 3 s without an answer, to
appends or to requests for votes. The old ones get 3 s to close, so the wait should be seconds, however long the cut
was; that has not been timed on a real cut. Without it, neither test recovers in 90 s.

## Checked, and sound

| what | how it holds |
| --- | --- |
| Ratis ignores an I/O error in a task below its last written index, which includes every truncation | The next append fails Ratis's own index check and closes the server; the folder is reconciled and the member proves itself again |
| Ratis swallows an error when it closes a segment | It flushes before any task that is not a write, and that error is reported |
| Ratis does not fsync a truncation | A file that comes back longer overlaps the next, which counts as damage |
| Ratis fsyncs no folder | `Delivery.flush` does, and Ratis waits for it before it counts an entry as durable |
| Ratis interrupts an election's threads, which closes their channels | Not taken for a disk failure: `GateTest` |
| Any garbling of a log file or of `raft-meta` | The member starts, with a prefix of its log: `LogFolderFuzzTest` |
| A failed fsync | On a loop device whose backing store ran out, a store and a ledger member both stopped at their next fsync. Commits went on, and the audit was clean after both were replaced |
| A full disk | A store and a ledger member each refused growth by name, took detaches and resumed; the store 4 s after them, with a window of 5 s |
| Requests at and past the limits on ids, reads, commits and pages, with 2 GiB heaps | Each worked or was refused by name, and no node stopped. The slowest refusal, of 3M dangling references, took 11 s on a crowded machine |
| Import files at and past each limit, with a 1 GiB heap | The same. 3M random ids were checked in 29 s on a crowded machine; with 256 MiB the command said to give it more |
| Packed ids in a gRPC request could take eight times their bytes | A wrong guess, found only after the guard was written: they are `fixed64` |
| A write that a killed process had not fsynced | RocksDB replays it and, by default, flushes it to a table file before it opens |
| A failed fsync is reported once, and a retry succeeds | None is retried, and a file is fsynced through the descriptor that wrote it |
| A punch zeroes the partial blocks at its ends | Only dead bytes are punched. Blocks larger than 4 KiB would give back less space, and lose nothing |
| Past `maxNumConnections`, Armeria resets the connection | The client takes that for `UNAVAILABLE`, and tries another gateway |

Seeded fuzz tests cover the log's records (`BatchTest`), JSON and gRPC requests (`DecoderFuzzTest`), both import forms
(`ImportFileTest`), the frames between nodes (`FramesFuzzTest`), pipes (`PipeFuzzTest`), settings (`SettingsFileTest`), and the files of
the ledger and of a table. The rows inside a table are not fuzzed: RocksDB's checksums stand before them.

## Left as it is

- Ratis waits only 3 s for its log writer when it closes. With an fsync that hung for 8 s, the close still did not return before it, and the log opened again whole (`DiskTroubleTest`).
- A gateway sends no pings, so a client that loses power holds one of its 20,000 connections for up to an hour.

Each procedure in the runbook was followed on a local cluster ([operator-trials.md](operator-trials.md)). An index mismatch and a replica mismatch
were planted by swapping two partitions' folders.
