# Traffic that grows with the cluster, and the cost of an idle copy

An independent tester (a model) measured 0.09% of a core for each idle copy, and 8 MB/s of writes by three idle ledger members.
Nothing had counted messages by kind, so `ScaleTest` now does.

## Messages

In the simulator, with 1,000 nodes (486 stores, 486 collectors, 16 relays, 7 gateways) and 1,024 partitions. The load is 48 commits a second, each of which orphans one object.
Each row is changed by one commit alone. 4,096 partitions were not run.

| what | before | after | how |
| --- | --- | --- | --- |
| Bytes of topology for one node's death | 47 MB | 0.15 MB, with 4 s of polls | Servers keep eight topologies, and send what differs from the caller's |
| Gateways' probes a second | 7 for each partition | 1,598 | A copy answers for all that serve on its loop |
| Bytes of heartbeats a second at the leader | 2.6 MB | 1.4 MB | A message names each counter once |
| `GetNews` a second, loaded | 1,024 | 0 | The judge knows whether a commit was large, or used an old orphan |
| `GetEvents` a second, loaded, with 192 partitions | 704 | 157 | The feed says which partitions a batch's commits touched |
| Tasks a second, idle, all changes together | 263,000 | 179,000 | |

The question review was suspected too. It asks the partitions only while a question stands, so it was left alone.

Options that were not taken:

- **Changes of topology in the log.** A `Placement` reaches only the members and relays, so the log keeps its simple format.
- **One gateway probes for all.** The others' `partitions_unreached` would then say nothing.
- **A node answers for all its copies.** A stuck loop, or a copy in another history, would then count as reached. So a copy speaks only for those of its loop and term that are no further than itself.
- **Heartbeats as differences.** They would save more, but a relay drops heartbeats and a new leader has no base, so that needs a second protocol for resending.

## The leader's own time

A profile of the simulated 1,000 nodes showed that the guess, decoding heartbeats, was the smaller part. Two thirds of the samples in the ledger's code were its periodic
passes over all copies, each of which looked a node up by name two or three times. `NodeReports` now keeps the reports in the topology's order. The gain was not measured by itself.
The passes still grow with the copies, and the heartbeats with the nodes.

## Idle copies

Three stores and three collectors of 768 MiB, with 256 partitions, on four cores of a crowded machine. The figures are CPU time in percent of a core, for 768 copies, without the JIT compiler's threads.

| threads | stores before | after | collectors before | after |
| --- | --- | --- | --- | --- |
| RocksDB's flushes and compactions | 0 to 7.8 | 0 | 26 to 31 | 0 |
| lanes | 13.8 | 7.2 | 11.5 | 8.4 |
| saves and other blocking work | 2.8 to 10.9 | 6.3 | 5.9 to 11.4 | 4.4 |
| the whole processes | 28 to 38 | 17 | 55 to 61 | 18 |

That is 0.022% a copy, from 0.054% to 0.064% in this setup. **The target of 0.01% is missed.**

Timers were the suspects, but the largest cost was RocksDB's. Each table's empty write buffer was charged a block of 256 KiB and a filter of 320 KiB. With 256 tables that is 144 MiB, and
saves of a mere position flushed files. With 32 KiB and 64 KiB they no longer do. What the smaller filter costs a busy table's reads was not measured.

On the lanes, one timer now does all copies' chores and skips those in which nothing has run. Pauses of whole seconds end together.

What is left is an fsync for each copy every 5 s, applying every tick, and the scrub. A longer pause between saves would delay the log's cut, and so the erasure of bodies in it.
To go further, a lane's idle copies would have to share one saved position.

## The ledger's 8 MB/s

That figure is `write_bytes` in `/proc/PID/io`, which counts a whole folio of the page cache each time that it is dirtied. Ratis preallocates 256 KiB, and ten ticks a second on three members make 7.9 MB.
A small program that appended 100 bytes and fsynced, 1,000 times, was charged 16 or 37 KB each time, by how it had preallocated. The device's own counter rose by 4.3 KB each time in both cases.
So the disk very likely gets under 0.3 MB/s, and nothing was changed. The members' own device traffic could not be told from others' on that disk.
