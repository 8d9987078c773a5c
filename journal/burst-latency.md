# What a burst does to commit latency

## The problem

During a 50M burst, commit p99 should stay within 1.25 times its value with reclaiming paused. It was 1.6 times while the
burst was reclaimed, and 1.9 while it was purged. The suspects were punches, time on the stores' lanes, RocksDB's compactions,
the JVM's collector, and plain CPU.

## What did not cure it

We first removed what looked guilty: [most punches and all header rewrites](region-maps.md), two thirds of each purge slice, and
[needless compactions](many-small-tables.md). With a quicker collector as well, 90% of the bytes were back in 69 s instead of 170.
The ratios did not move.

| quiet machine, 50M with parent pointers, one run each | p99 paused | reclaiming | purging |
| --- | --- | --- | --- |
| `2109709`, in the `fleet` scenario | 22 ms | 36, 1.61× | 43, 1.92× |
| `e4979a7`, in `burst` | 12.5 ms | 20.4, 1.63× | 24.8, 1.99× |

The generator's own probes were also taken out between the two, so the fall in milliseconds is not all the stores'.

## Asking the burst itself

A run for each suspect takes five minutes, and runs differ by more than the effect. So in `3db73c9` each kind of background work may
run only in its own 2 s of every 14, by the wall clock, and the generator sorts its latencies the same way. One 50M burst on the quiet
machine at 4,000 commits/s gave each row 10 s. RocksDB's compactions could not be held, and ran throughout.

| running | p50, p90, p99 in ms | cores busy | of them store lanes, collector lanes, RocksDB | MB/s written |
| --- | --- | --- | --- | --- |
| nothing | 6.8, 8.9, 12.1 | 12.1 | 1.0, 0.8, 1.3 | 198 |
| the stores' purge | 8.4, 12.2, 19.3 | 17.3 | 5.3, 0.9, 1.7 | 236 |
| the cleaner | 7.6, 10.7, 17.3 | 14.6 | 1.3, 0.9, 2.5 | 398 |
| the index's purge | 8.1, 12.4, 17.8 | 18.0 | 1.0, 5.6, 1.9 | 288 |
| all three | 10.5, 16.6, 24.0 | 20.2 | 4.6, 3.8, 1.9 | 390 |
| all three, at a quarter of the share | 7.7, 11.9, 19.0 | 15.4 | 2.2, 1.9, 1.9 | 311 |
| the cleaner, with an fsync and a pause after each 128 KiB | 7.0, 9.4, 12.6 | 13.3 | 1.2, 0.9, 1.4 | 293 |

Each row inherits something from the one above it, and a p99 of 10 s rests on a few events. Second by second, the cleaner's p99 was
mostly 14 or 15 ms, and the quarter share's, once settled, 13 to 18.

**It is mostly CPU.** No commit passes through a collector, yet its purge costs as much as the stores' does, for about as many cores.
So shorter slices, our first guess, could not have cured it. A commit crosses a few dozen threads, and we suppose that each wakes later
on a machine where five more cores are busy. The JVM's collector took under half a core in stores and collectors together. Compactions,
at low priority, ran in the best row. The disk is worth 2 to 5 ms.

## The choice

| option | gains | costs |
| --- | --- | --- |
| A quarter of the share | About 1.25 to 1.6× while purging. Reclaiming, at 1.65×, was not tried at that share | Purging gets a third of the CPU, so space would take some three minutes instead of one. A one-core node would slow as much |
| Moves in small pieces | 2 to 5 ms while the cleaner runs | The cleaner made three fifths of the punches in the same time. At 20,000 commits/s it would add about 1,000 fsyncs a second to a disk that is two thirds busy; not measured |
| **Neither** | Time to space | The target is missed on one machine |

Neither cure meets the target by itself, and each is paid for in time to space, which matters more. The index's purge returns little
space, so that one was slowed (`0b06ced`).

## Would the scheduler cure it?

The next idea was to run the purge on threads of idle priority. Before building that, we asked what any use of priorities could gain. During one
50M burst with parent pointers (`4cb1b8e` with the index's new page cache), a script switched the running processes between four settings, in
random order, 1.5 s each. Light work ran on six of the cores.

| commit p50, p90, p99 in ms | paused, about 9 s each | reclaiming, 5 to 8 s | purging, 20 s |
| --- | --- | --- | --- |
| as it is | 8.2, 10.4, 14.1 | 10.3, 15.2, 22.0 | 10.8, 18.2, 31.1 |
| collectors at `SCHED_IDLE`, their sessions at nice 19 | 8.8, 12.2, 18.5 | 10.8, 15.7, 23.3 | 10.9, 16.7, 26.7 |
| collectors on eight cores of their own | 8.7, 11.5, 20.6 | 9.8, 14.4, 29.5 | 10.8, 18.4, 30.9 |
| ledger, gateways, stores and the generator at `SCHED_RR` | 8.1, 10.0, 13.7 | 8.2, 10.6, 14.5 | 9.2, 12.4, 20.5 |

**The idea was wrong.** Collectors at the lowest priority gave nothing while reclaiming, and little while purging. Real-time priority for all that a commit
crosses did cure reclaiming, so there the cost is the wait for a core. Why the first does not have the effect of the second was not found; under
`SCHED_RR` the kernel also moves a waiting thread to an idle core at once. It was not adopted: it needs privileges, and a busy store could then starve its
collector and the machine. Even so purging stayed at 1.5 times, presumably because the stores purge on the lanes that answer reads, and share one disk.

**Where the limit is.** Three copies of 50M headers cost about a microsecond each to remove, and on one machine that CPU is the
ledger's and the gateways' too. No priority that we tried brings purging under 1.5 times. Where those roles have machines of their own, a 10M burst on 28 one-core
nodes left p99 at 1.0 to 1.1 times.
