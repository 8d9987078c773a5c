# Where a commit's CPU goes

**The problem.** After [four stages of work](one-thread.md) a transaction still took far more than the target of 400 µs, and 4,000 commits a second took 27 cores on [64 machines](where-the-time-goes.md).

**The limit.** About 56 µs at saturation and 124 at 1,500 a second, over all copies. That counts the necessary messages at 6 µs, fsyncs at 31, and look-ups at 0.23.

## The profile

This is `7a6f71dd` under `tools/peers`, sampled by async-profiler with kernel stacks for 12 s, after four minutes of load. The cluster and the client shared six cores of a virtual machine whose load average was about 100.
Each sample counts in the first row that matches it. Sampling makes each switch of threads dearer, so the wake-ups are somewhat overstated.

| µs a transaction, at 5,190 a second | gateways | ledger | stores | collectors | all | all, at 1,500 a second |
| --- | --- | --- | --- | --- | --- | --- |
| the JVM's collector | 14 | 28 | 19 | 7 | 68 | 94 |
| RocksDB | 0 | 7 | 41 | 23 | 71 | 99 |
| fsyncs and files | 0 | 25 | 15 | 2 | 42 | 204 |
| wake-ups and sockets | 54 | 65 | 15 | 12 | 146 | 747 |
| Ratis | 0 | 31 | 0 | 0 | 31 | 179 |
| codec | 4 | 14 | 19 | 21 | 58 | 111 |
| the roles' own code | 35 | 39 | 65 | 91 | 230 | 424 |
| HTTP/2, Netty and the loops | 30 | 23 | 9 | 9 | 71 | 223 |
| other threads: mostly the JIT and G1's refinement | 31 | 24 | 50 | 18 | 123 | 251 |
| all | 168 | 257 | 235 | 184 | 844 | 2,339 |

**At saturation it is flat.** The largest single items are a store's decoding and encoding of header pages, 46 µs with their cache, and a collector's entries in the trash, 24. No other is above 3%.
**At a moderate rate, half is the ledger's,** and nearly all of that is the price of a batch or a round of reads, whatever it holds. The three members switched threads 21,800 times a second.

With 256 partitions on three nodes and 2,000 editorial commits a second, the stores' loops took 253 µs and the collectors' 270. Applying commits was only 17 and 52 of those.
The rest was spread over what every copy does by the clock: ticks, reports, the scrub, and asking the disk for its room. On the real fleet a store took 13% of its core: 5.8 on its loop, 2.2 for the disk, 1.9 for sockets and 0.7 for the JIT.

## What was changed

A crowded machine drifts by more than most of these gain. So each figure is that of the threads or frames which only that change touches, from one profile before and one after.
For the ledger at 1,500 a second, the first profile is scaled by the log's writer, which no change touches.

| change | gain by itself, µs a transaction |
| --- | --- |
| [A floor under G1's young generation](jvm-settings.md#a-floor-under-the-young-generation) | 7 or more for each store, and 9 for each gateway, at saturation |
| A follower hears only every 25 ms how far the log has committed, and tells its term from the socket thread | The ledger's loops, 170 to 133, and the threads that apply, 52 to 28, at 1,500/s |
| A follower finishes an append on the loop that answers it (`Completions`) | Ratis's pool, 40 to 0 |
| The leader's appends have their own sockets, on their loop's thread | Socket threads, 215 to 178, with the terms above. But that loop rose from 151 to 189, with the pool's work. So these three rows gain about 100 in all |
| A feed that nobody pulls from keeps its ten seconds as bytes, and relays get the log's own bytes | Not measured apart from the young generation |
| On a full machine, batches leave up to 8 ms apart and rounds up to 4 (`Spacing`) | Not measured apart. It needs over 2,000 commits a second |
| A gateway's lanes call up to 80 stores on their own connections | Their socket threads, 87 to 8 at 1,500/s. The second run also read the stores several times less often |
| Drops are listed by plain loops, and a cached row is replaced in place | About 6 each, at 1,500/s |

These are single runs of `tools/peers`, one after another, on four cores that the client shares. The machine's load was 100 to 130. "Now" lacks the last two rows above.

| | transactions a second | servers' µs each | at 1,000 a second: µs | p50, ms | p99, ms |
| --- | --- | --- | --- | --- | --- |
| 0.4.0 | 2,349 | 1,550 | 3,382 | 28 | 70 |
| now | 5,127 | 618 | 2,631 | 9.4 | 42 |
| etcd 3.7.4 | 3,488 | 710 | 2,253 | 8.6 | 54 |
| PostgreSQL 15 | 5,135 | 572 | 1,215 | 3.2 | 50 |

On six cores, `7a6f71dd` took 901 µs at saturation, and the version with all rows 611 to 687 in four runs. Those were 40 minutes apart, and the first was partly sampled. **The target of 400 µs is missed.**
The default window, TLS and a database larger than the caches were not measured.

## Tried or weighed, and dropped

| idea | why not |
| --- | --- |
| Reading a number with one load and no branch | 3.4 ns against 4.9 in a loop by itself, so under 1% of a transaction |
| A larger cache of decoded header pages | About 25 µs for these 100,000 objects. But a large database misses it, and would copy each page into the old generation |
| Sending the second follower its entries late, in groups | A third of a batch's cost, by count. But the third copy would come late, and no longer cover a slow fsync |
| Finishing an append on the log's own writer | One wake-up less. But that takes the log's lock, which an append may hold while it waits for the writer |
| The ledger's loop on its sockets | It is the one thread that cannot be spread, and would take on all the system calls |
| Not telling Ratis of the slower follower's answer | Built, in `7b9ef7c9`. Its event thread gained no more than the machine's drift |
| Leaving out Ratis's metrics | 21 µs at 1,500 a second, for a registry of our own |

**A wrong guess.** We expected one or two large items to be left in the stores and collectors. There are dozens of 1%, and most of them are cache misses.

## The interfaces

`python/benchmarks/interfaces.py` makes the same transaction from eight workers, each on its own objects. These are runs of 6 or 8 s on one warm cluster, on six busy cores. JSON and gRPC are Python's `http.client` and `grpcio`.

| | a second | client, µs each | gateways | ledger | stores | collectors |
| --- | --- | --- | --- | --- | --- | --- |
| Python client, two runs | 1,133; 1,207 | 627; 618 | 387; 368 | 1,128; 902 | 197; 171 | 375; 258 |
| Java client | 856 | 409 | 327 | 1,203 | 195 | 237 |
| gRPC | 714 | 1,589 | 530 | 1,879 | 287 | 479 |
| JSON | 674 | 1,167 | 571 | 1,521 | 284 | 465 |
| ZODB, two runs | 423; 417 | 2,369; 2,264 | 1,091; 1,231 | 2,900; 3,751 | 863; 875 | 764; 785 |

With so few callers, a batch holds two or three commits, so the ledger costs most in every row. The encodings hardly matter.
**ZODB is the worst, at about three times the Python client, and that gap is still open.** It writes to the log twice, for its vote and its finish, and a prepare first asks the ledger whether it is a renewal.
As we read it, the stores cost more because ZODB reads from its own cache: the gateway has seen none of the objects, and must ask a store that then hurries.
A gateway could remember what it prepared until the finish. But the index would then depend on that memory being right, so it needs the simulator's scrutiny first.

## An idle site

An idle `winnow serve` took 12.8% of a core without the JIT, and woke 830 times a second. Ending all regular pauses on a common beat of 50 ms (`459923c6`) made that only 11.6% and 810. It was dropped for the coarser grid of [that one process](one-process.md).
A wake-up costs about 150 µs on this machine, since it finds every cache cold. So 1% allows 70 a second, and the log's ten ticks alone cause more, each with its fsync.
Stalled feeds, the window's clock and the heartbeats all count on those ticks. A cluster that knows it is idle would have to slow them together.

## What stands in the way

- Ratis hands each batch through four threads on the leader, and two on each follower.
- A request to a store or the leader still crosses from the socket thread to a loop, and back.
- Each lane of a gateway makes its own rounds, and so hears the same news. On 64 machines that was about half of the 49 MB a second that the ledger sent, by count.
- Every copy does its own chores ten times a second, however few commits it gets.
