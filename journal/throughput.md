# What limits commits on one machine

**Problem.** The target is 20,000 commits/s on 32 cores, each after a read. `e45f44d` stopped at 11,100 with ten cores idle.

## First: the disk

**Wrong guess: thread wake-ups.** Half of the CPU time of gateways and the ledger was the kernel's, so we planned to move socket
work onto the loops. But at saturation store lanes were 32% busy, and the ledger's CPU use *fell*, which means fewer and larger
batches. The disk was 92 to 98% busy. All eleven nodes share it, each punch on it is also a discard, and the pacer charged a slice
of punches 1.5 ms however long it waited. The ledger's fsyncs queued behind them.

From `66a639b` a lane punched one slice at a time and was charged its real wait, and the lanes divided one share. The stores' disk work
has been redesigned since ([region-maps.md](region-maps.md)).

One run each on a quiet machine, of
`bench editorial --objects 1000000 --rate 20000 --warm-up 28s --duration 14s` with a 5 s window:

| | commits/s | commit call, p50 | punches/s | disk busy | a write takes | purge lag by the end |
| --- | --- | --- | --- | --- | --- | --- |
| punches charged 1.5 ms a slice (until `66a639b`) | 11,101 | 41 ms | 7,718 | 99% | 0.92 ms | 18 s |
| charged their wait | 13,275 | 30 ms | 2,114 | 79% | 0.27 ms | 29 s |
| the same, and busy loops nap (`1f60cb0`; chosen) | 14,737 | 27 ms | 2,261 | 76% | 0.26 ms | 34 s |

**The price.** Space comes back later. In those runs the purge lag was still growing, and the rewriter had all but stopped. As
the lag grows, so does the punches' share, so a long run at this rate will give some of the gain back; none was made. At 4,000
commits/s, 90% of a cohort's bytes were back in 22 s, against 17 s in an earlier run with other settings.

**Naps.** A loop that gets tasks less than 250 µs apart sleeps that long between turns, and is not woken. Wake-ups fell from 8.2 to
7.5 a commit. With one run each, the 11% in the table is not certain.

## Then: why cores stay idle

At 14,737/s the nodes took 19 cores and the load generator 4.7. No thread looked saturated, and seven cores were idle.

CPU time hid the answer. `/proc/PID/task/TID/schedstat` also gives the time that a thread was ready and had no core. At the ceiling,
with 9 cores idle, the threads on a commit's path waited about as long as they ran: the gateways' HTTP/2 threads ran 2.2 cores' worth
and waited 3.1. A wake-up waited 190 µs there, against 25 µs at 4,000 commits/s, and a read with its commit crosses about 50 threads.
Counting both, the generator's four network threads were busy 93% of the time. The 900 editors each have one call open, so the rate is
900 over the latency, and it stops rising before the cores are full. Why the kernel leaves threads queued beside idle cores was not found.

So the aim became fewer threads, each woken less often, and less work for each wake-up.

| change | commit | more |
| --- | --- | --- |
| Small reads and commits share one gRPC stream | `6e8f6c6` | [pipes.md](pipes.md) |
| One socket thread for four loops, not one each | `9d9536c` | [transport.md](transport.md) |
| Batches 2 ms apart, not 1; the busiest loops nap 500 µs | `6fc9933` | below |
| Old log files are freed off the writer's thread | `5144198` | [consensus-library.md](consensus-library.md) |
| Validations wait for fewer stores | `fa228ee`, `3e83366` | [read-path.md](read-path.md) |

### Trials at the ceiling

A quiet 32-core machine, one run of 8 s each after 22 s of overload, on 500,000 objects. All have the first and fourth changes. The
settings were system properties on a throwaway branch, and several changed at once, so only large differences mean anything.

| | commits/s | cores busy | CPU a commit | commit call p99 |
| --- | --- | --- | --- | --- |
| a socket thread for each loop (the host withheld some CPU) | 17,196 | 21.5 | 1.25 ms | 83 ms |
| one socket thread; a loop sends at the end of its turn | 21,865 | 22.4 | 1.03 ms | 57 ms |
| that, with batches and read rounds 2 ms apart, 500 µs naps and 3 lanes for 4 | 24,054 | 23.0 | 0.96 ms | 55 ms |
| the second row, with 300 µs scheduler slices for the threads on the path | 22,803 | 23.4 | 1.03 ms | 59 ms |
| the second row, on generational Shenandoah | 22,584 | 23.8 | 1.05 ms | 55 ms |
| the second row, on G1 with a 5 ms goal | 19,279 | 21.3 | 1.10 ms | 85 ms |

A second set, on 1M objects, gave 16,400 to 21,900 while the host withheld 1 to 5 cores, and ranks nothing. The mix that was kept was
not among these rows. At `6883484` it gave 17,408, and 20,004 for a minute with a p99 of 459 ms; [earlier-figures.md](earlier-figures.md) has the figures of 0.1.0.

- **Batches 2 ms apart** cost 0.8 ms at the median at 4,000 commits/s. There they cut the disk's writes from 7,700 to 4,900 a second, and
  the ledger's CPU from 2.8 to 2.2 cores (14 cores, in a run that also changed G1's flags). A batch costs Ratis about the same whatever it holds.
- **Sending at the end of a turn** was left out. No pair of runs showed its gain alone, and it would put a reply behind a slice of purging.
- **Rounds 2 ms apart** were left out: they would slow every read, and were not tried at 4,000 commits/s.
- **Short scheduler slices** gained 4%, within the noise, and need a system call that older kernels ignore.
- **Eight network threads in the generator** were our cure for its 93%. They waited 4.5 cores' worth where four had waited 1.7, so it keeps four; but those were the runs from which the host took CPU.

### Where the limit is

In the third row a commit with its read takes 0.96 ms of CPU: stores 0.27, gateways 0.20, the generator 0.18, the ledger 0.16 and
collectors 0.14. Half of the HTTP/2 threads' time, at both ends, is the kernel's, for one write and one read a call. The one serial part,
the leader's loop, was 44% busy at 24,000/s, so by arithmetic it would stop near 50,000.

## Misses that were noise

Three earlier figures came from single runs while the host withheld CPU. Rerun on the same code on a quiet host, they were gone.

| at 4,000 commits/s | first run | quiet |
| --- | --- | --- |
| p99 when a collector dies | 8.5× | 0.98× |
| p99 when a gateway dies | 5.7× | 1.84× |
| a quarter of the commits re-link orphans | 3,604/s held | 4,000/s held, re-links p99 37 ms |

We had looked for a path from a collector's death to a commit, and there is none. What is left when a gateway dies is probably the
generator's: its 450 connections close at once, on the threads that serve the other 450. That was not profiled.
