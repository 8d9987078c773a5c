# A gateway's call stays on one thread

**The problem.** At 1,500 transactions a second, each woke threads 40 times, and messages, wake-ups and HTTP/2 took 636 of its 2,380 µs. In a gateway, a call went from the server's thread to a lane, to the node's socket thread, and back the same way.

**The limit.** Four system calls for a call and its question to the ledger, about 25 µs a transaction, and no wake-up but the kernel's.

## Which loops share a thread with their sockets

A trial ran every role's loops on the node's socket thread, and gained nothing at saturation and 229 µs at 1,500 a second. [An earlier one](transport.md#socket-threads-or-loops-that-do-their-own-socket-work) had gained 15% of the CPU with connections for each loop.

| role | decision | why |
| --- | --- | --- |
| gateway | Each lane is a `SocketLoop` on one of the server's threads, with its own connections to the ledger | It has no disk. Heartbeats stay on the node's shared connections, so a long task does not make it look dead |
| ledger | unchanged | Its loop is the one part that cannot be spread, and its socket thread must carry appends while the loop applies a huge commit |
| store, collector | unchanged | A loop may wait for the disk, and would stop answering pings. With [the gateways' memory](gateway-cache.md) and [lazy pulls](stream-pulls.md) they get far fewer messages |

Calls to stores at first kept the shared connections, since one for each lane and store would be thousands on a large fleet. [A lane now has up to 80](commit-cpu.md).
A call goes to another lane if its own has over twice as many open, so that one busy connection can still use them all.

**A mistake, found by reading.** Lanes were half the cores, and the server's threads the other half. Merged, a gateway with two cores would have had one thread for everything. It now has lanes for three quarters of its cores.

## Figures, with the other changes to a commit's path

The transaction is that of `tools/peers`, with a 10 s window and 768 MiB a node, and no TLS but Raft's. Both clusters and the client shared four cores of a machine whose load average was 150 to 270. They took turns, three runs of 6 or 7 s each, after about 2.5 minutes of warming up or more.
So only the ratios mean anything. "After" has [the generated codec](record-codec.md), [the gateways' memory](gateway-cache.md), [direct appends](direct-appends.md), this change and [lazy pulls](stream-pulls.md).
It also has the first of the changes to the stores' and collectors' rows, and five of its nodes had [trial flags for the JVM](jvm-settings.md#a-collector-for-each-role).

| µs a transaction: median (range) | before, saturated | after | before, 1,500/s | after |
| --- | --- | --- | --- | --- |
| gateways | 279 (244 to 305) | 180 (172 to 200) | 349 (334 to 355) | 333 (327 to 342) |
| ledger | 453 (432 to 522) | 268 (258 to 342) | 629 (594 to 631) | 648 (640 to 672) |
| stores | 627 (532 to 711) | 365 (281 to 382) | 650 (601 to 679) | 494 (414 to 501) |
| collectors | 545 (475 to 593) | 262 (251 to 334) | 620 (601 to 652) | 453 (375 to 460) |
| all | 1,918 (1,753 to 2,047) | 1,084 (970 to 1,241) | 2,227 (2,180 to 2,288) | 1,890 (1,849 to 1,920) |
| transactions a second | 1,879 (1,639 to 2,012) | 3,113 (2,198 to 3,166) | | |
| p50 of a whole transaction, ms | 102 (99 to 118) | 66 (62 to 84) | 69 (69 to 84) | 22 (21 to 39) |

**At 1,500 a second the ledger and the gateways gained no CPU.** We expected that to be where they gain most. The old cluster was near its peak there, with three times the latency, so it probably made fewer and larger batches and rounds; those were not counted.
In a quieter minute the new one took 806 µs at saturation and 1,955 at 1,500 a second, 834 of them in the ledger. **The target of 400 µs is missed.**

Only the codec and the JVM's flags were measured by themselves. For the others, the single gains are those of the trials that each entry quotes. The default window, TLS, and far more objects than the cache holds were not measured.

## What stands in the way

At a moderate rate the cost is that of a batch and of a round of reads, whatever they hold. In that quieter run the leader's threads were switched in 5.8 times a transaction, and each follower's 3.6 times. Ratis's own threads took 260 of the ledger's 834 µs, its fsyncs included.

- A follower could tell its term from the socket thread, and the loop of the direct appends could own its sockets. By count, that is about four of the ledger's thirteen switches.
- Batches still leave 2 ms apart and rounds 1 ms. A trial that sent at once while idle halved the median for a quarter more CPU. It was not built, since the machine was too crowded to weigh that.
