# 64 machines and 1,000 nodes, for 0.5.0

## The questions

One machine holds about 30 nodes, equally fast and with a free network, so it cannot answer these.

1. **64 machines.** With the faster walk, the judge that leaves a lagging copy, and the purge that waits for the stores, is a 50M burst among 200M reclaimed with no ordinary orphan over a minute late?
2. **1,000 nodes.** Nothing of this release has run there. Does the build end without help, and do the hub, the race and a burst with kills pass their check, with the editors on schedule?
3. **Two billion objects.** Do the changes since [the burst that failed](two-billion-objects.md#why-the-burst-failed) keep the ten minutes?

The [method, the columns and the limits](where-the-time-goes.md#method) are those of the earlier runs. Each question has one run, on other machines than before, so the runs do not show what each change gained.
The third has [its own entry](two-billion-objects.md#the-third-attempt).

## 64 machines

**`ade5d477` passed its check. Time to space was 3.1 s, and it stayed.** The limit is about 0.3 s. The set was walked once, and the judge had caught up when we looked, 95 s after its verdict.

| phase | took, s | limit, s | half, s | 90%, s | last, s | computing | kernel | disk | host | idle | idle for what; why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Import | 143 | 49 | 116 | 117 | 124 | 25% | 15% | 1% | 5% | 53% | The one sender |
| Build: sending | 85 | 6 with the next | 74 | 76 | 78 | 43% | 20% | 0% | 9% | 24% | One slow machine was last in each phase of the build, and never idle |
| Build: writing | 29 | | 17 | 19 | 27 | 37% | 18% | 0% | 5% | 39% | |
| Build: audit and supports | 72 | 4 | 59 | 61 | 67 | 43% | 16% | 0% | 8% | 30% | Each of 18 levels waits for all |
| Everyday reclaiming | | | | | | 20% | 15% | 1% | 9% | 53% | No work |
| The judge's walk | 44 | 1.3 for all that follows | 35 | 37 | 42 | 34% | 21% | 1% | 9% | 32% | The judge's own machine gathers the ids |
| From there to the verdict | 21 | | | | | 33% | 19% | 1% | 5% | 41% | That one machine |
| Marking the set, and witnesses | 53 | | 46 | 48 | 50 | 51% | 20% | 0% | 7% | 20% | No tail |
| From the window's end until reclaimed | 1.1 | 0.1 | | | | | | | | | The window's clock was 0.7 s late |
| Stores free it | 2 | 0.2 | 1 | 2 | 3 | 55% | 20% | 0% | 9% | 12% | No tail |
| Collectors purge it | 108 | | 40 | 97 | 105 | 38% | 20% | 1% | 7% | 30% | It is paced |

| commits, with their read | typical, ms | slowest 1%, ms |
| --- | --- | --- |
| Paused, before any orphan was due | 61 | 165 |
| Everyday reclaiming | 27 | 73 |
| During the window. The slowest took 1.8 s | 58 | 619 |
| While the set is purged. The slowest took 0.45 s | 40 | 274 |

Commits were slower in a pause than with reclaiming, so these figures say more about the hosts than about Winnow. During the window they took 32% of the client's time and 19% of the leader's.
The slowest seconds came while stores rewrote their files, and while one gateway lost 53% of its time. We cannot tell the two apart.

| | [`418868f5`](where-the-time-goes.md#the-second-run) | `ade5d477` | target |
| --- | --- | --- | --- |
| Time to space; it stays, s | 9.3; 17.8 | 3.1; 3.1 | 5 |
| The verdict; ready, s after the detach | 157; 240 | 65; 118 | 60; 120 |
| Ordinary orphans at worst, s after their window | 68 | 14, and 6.3 at p99 | 10 |
| The build, s | 369 | 186 | 90 |
| Cores of all nodes, with everyday reclaiming | 27 | 22.5, and 18 at the end | 12 |
| Of those, more than just before the first orphan was due | not measured | 9.5, and 5 at the end | 2 |
| CPU for a dead object, µs | 134 | 91 | 10 |

The status's reclaim lag lay near 8 s. We saw 45 s once, and under 10 s again 7 s later: a partition counts until it has released the large set's references, and that work is paced.

## 1,000 nodes

```sh
tools/fleet-run PLAN HOST DIR fleet --size 50000000 --duration 30s --warm-up 45s --no-rebuild --patience 10m --kill leader,coordinator,store --kill-every 150s
```

489 stores and 489 collectors of 640 MiB shared 62 machines of four cores, with 1,024 partitions. There were 16 relays on eight machines of two cores, three ledger members of eight, three gateways of four, and a client of eight.

**`ade5d477` passed its check and both audits, with no help.** The build took one attempt, and the set was walked once. The leader, the judge's collector and a store were killed five times, which put the window's end off by 11 s.
**From its real end the stores' space was back after 7 s, and that of all nodes after 16 s.** The benchmark counts from the planned end, and printed 18.1 and 27.4 s.

| phase | took, s | half, s | 90%, s | last, s | computing | kernel | disk | host | idle | idle for what; why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Import | 118 | 95 | 96 | 97 | 29% | 13% | 1% | 10% | 47% | The one sender |
| Build: sending | 227 | 195 | 201 | 206 | 41% | 14% | 0% | 10% | 35% | A slow machine. 88 of 3,072 copies were given up, and copied a peer |
| Build: the rest | 111 | 103 | 104 | 105 | 38% | 16% | 0% | 11% | 33% | Each level of the supports waits for all |
| Everyday reclaiming | | | | | 14% | 13% | 1% | 15% | 56% | No work |
| The walk and the verdict | 110 | 93 | 102 | 106 | 33% | 22% | 1% | 15% | 28% | The last lost 26% to its host |
| Marking the set, and witnesses | 88 | 72 | 75 | 81 | 40% | 20% | 1% | 12% | 26% | The last lost 47% |
| From the window's end until reclaimed | 3.8 | | | | | | | | | |
| Stores free it | 3 | 1 | 2 | 3 | 56% | 21% | 0% | 13% | 9% | The last lost 52% |
| Collectors purge it | 100 | 73 | 79 | 92 | 44% | 26% | 0% | 11% | 15% | No tail |

| commits, with their read | a second | typical, ms | slowest 1%, ms |
| --- | --- | --- | --- |
| The first phase | 3,024 | 9,282 | 12,091 |
| The hub, with 3M referrers | 3,764 | 1,355 | 2,355 |
| The race | 3,286 | 3,385 | 5,984 |
| Everyday reclaiming, before the detach | 4,013 | 78 | 627 |
| During the window. The slowest took 21.5 s | 4,000 | 194 | 18,956 |
| While the set is purged | | 100 | 2,136 |

**Commits missed their targets by far.** A commit took up to 0.25 s at the gateways, so 900 editors could not make 4,000 a second, and latency counts from when each was due.
In the first phase the host took 66% of the client's time and 68% of one gateway's, and during the window 47% and 25%. The relays' machines were half the size of the last run's, and had about a quarter of their time idle.
So this run does not show what Winnow's own share is, and its phases cannot be compared: the hub's p99 was a fifth of the plain load's. 2 of 40 waits at a seal took over 100 ms.

Ordinary orphans went 15 s after their window in the median, and 71 s at worst, which includes the clock's delay. The late ones waited for collectors on the machines that lost half their time.

### What else it showed

- The race's window is 30 s and the burst's 600 s. Lengthening it kept the race's old versions for the difference, and the status counted that as a lag, with "at risk". We saw it reach 400 s. Its cause is now named as the longer window.
- On a crowded machine, a starting node can print harmless traces from Netty to its standard error: a connection is dialled on a transport that has just been closed.
- Reading every object back took 300 s on 64 machines, and 400 s here.

### Our wrong guesses

- We gave the relays two cores to save machine time. They were the busiest machines of the run, mostly in the kernel and the tunnels.
- We expected the gateways' many connections to the stores to be a problem at this size. Nothing in the logs points to them.
