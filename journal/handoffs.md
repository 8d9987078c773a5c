# Where a transaction's CPU goes on four cores

**The problem.** The target is 7,700 transactions a second on four cores, which is 520 µs each with the client. A transaction reads two objects and commits three writes.
The eleven nodes took about 1,200 µs, and their threads were switched in nine times for each.

## The profile

At saturation, on four shared cores of a machine with a load average of 70, in µs for a transaction, over all copies. No single item is large.

| | loops | sockets and HTTP/2 | saves and RocksDB | Ratis | the JVM's collector |
| --- | --- | --- | --- | --- | --- |
| gateways | 89 | 110 | | | 14 |
| ledger | 79 | 32 | 8 | 166 | 31 |
| stores | 195 | 49 | 99 | | 42 |
| collectors | 189 | 22 | 50 | | 21 |

The loops alone take 550 µs. So no change to threads or sockets can reach the target: applying, judging and purging an orphan for each commit, three times over, would have to cost half as much too.
The largest single items are the stores' decoding and encoding of header pages (55 µs) and the collectors' look-ups in `Trash.remove` (26 µs).

## Trials

Each was switched on in turn in one warm cluster, three times for 7 s, at a load average near 100. The ranges overlap, so only the order is likely.

| | the nodes' µs: median (range) |
| --- | --- |
| before | 1,165 (1,094 to 1,331) |
| **a loop wakes socket threads only when it runs out of tasks** (chosen) | 895 (883 to 1,074) |
| the same, only in turns of four tasks or more | 1,105 (975 to 1,175) |
| the kernel's `SCHED_BATCH` for every thread | 997 (859 to 1,081) |
| naps four times as long | 997 (975 to 1,065) |
| one batch in flight, not four | 1,081 (1,002 to 1,103) |
| one round of reads in flight, not eight | 1,085 (1,078 to 1,192) |

`SCHED_BATCH` showed the cause: a woken thread takes the waker's core at once, so nothing gathers. It was rejected since a store could then not take the core from the collector beside it.
The last three make a request wait even where cores are free.

[Sending at the end of a turn](throughput.md) had been left out before, because a reply would wait behind a slice of purging. Now a loop sends before each paced slice, after each `giveWay`, and once a message has waited 0.5 ms.
The trial had only the last rule, with 1 ms.

On a quiet machine with 32 cores it gains nothing that three runs can show: 11.1 cores against 11.5 at 4,000 commits/s, and the same CPU at saturation. There a read and its commit take 6.9 ms at the median.
The p99 was 14, 21 and 23 ms, and 14 ms in two runs before the change. The target is 6 ms, and the median alone is above it.

## Beside etcd and PostgreSQL

The same work with three copies and fsync, servers and client on four cores. Each cell has the peak rate, and the servers' µs for a transaction.

| | Winnow | etcd 3.7.4 | PostgreSQL 18 |
| --- | --- | --- | --- |
| 0.2.0, on a crowded machine, in an earlier trial | 3,340; 960 | 3,850; 620 | 5,780; 450 |
| now, on a crowded machine: the mean of two runs | 3,720; 920 | 4,060; 570 | 6,960; 380 |
| now, on a quiet one, after only 50 s of warming up: the median of three | 3,590; 1,020 | 5,130; 490 | 6,880; 420 |

**The target is missed, and Winnow is still behind both.** The peers gained as much between the first two rows as Winnow did, so those show no gain over 0.2.0.
At 1,000 transactions a second the medians were 12 to 19 ms, 6 to 13 and 1.7 to 1.9.

## Starting from the JDK's ahead-of-time cache

A ledger member took 8.6 s of CPU from its start until it led, and 4.9 to 5.7 s with a cache (two runs each). The cache was 86 MB, and took 12 s to write after a training run.
It fits only one build of the JDK and of the jars, so a release cannot bring it along, and each machine would have to train its own. It was not built in. Its effect on the first minutes under load was not measured.

## Small commits beside uploads

`bench uploads` adds 50 MB/s of attachments to 4,000 commits/s. On the quiet machine, the editors' p99 rose to 39 to 57 ms, since each upload put 4 MiB into the log at once.
The Java client now commits one chunk at a time, until the manifest, which each commit writes again, has 8,192 references.
That gave 30 and 32 ms, against 15 and 14 without uploads. A third run, from which the host withheld much CPU, gave 167 against 29. The cost to one upload's speed was not measured, and the Python client still sends four chunks.
