# From 28 machines to 772

**Question.** Message counts in the simulator said that nothing grows with the fleet. Is that so on machines, and what breaks first?
[earlier-figures.md](earlier-figures.md#separate-machines) has the hardware and the figures of the runs that count.

| storage machines | commit | graph | outcome |
| --- | --- | --- | --- |
| 28 | `4c40ac1` | 39M, a 10M burst, with kills | passed; reclaimed in 26 s, bytes back in 62 s |
| 28 | `4dc9f48` | the same, without kills | passed; 18 s and 52 s; commit p99 0.93× and 1.09× of paused. [The first run](first-fleet-run.md) had taken 71 s and 85 s on 16 |
| 64 | `bb4614e` | 200M | passed. Its output was lost afterwards, so its figures are from notes, and some are missing |
| 232 | `e2c4e38` | 200M | cut off in its first phase by the loss of the machine that controlled it |
| 226 | `6883484` | 200M | passed |
| 749 | `6883484` | 52M, imported | **the bootstrap never ended**; stopped after 85 s and six attempts |
| 749 | `6883484` | 5.7M, loaded by commits | passed |
| 16 | `cbfb801` | 54M, imported; no kills | passed |
| 16 | `cbfb801` | 1M, at 10,000 and 20,000 commits/s from 3,600 connections | stopped before its check, with the collectors four minutes behind |
| 64 | `826b1ea` | 200M, with an audit and a rebuild under load | passed its check, but **[the rebuild ended only with help](#an-audit-and-a-rebuild-under-load)** |
| 64 | `039ead8` | the same | passed; [the rebuild ended by itself](#the-same-run-with-the-fix), but took 463 s, and the burst 84 s |
| 64 | `e57c464` | the same | passed; [the rebuild took 184 s](#the-same-run-without-the-futile-sweeps), but its p99 stayed high, and the burst took 81 s |

We asked for 1,000 machines and got 788, of which 16 were in a fault run. They took 19 minutes to start, which left 13 minutes of
machine time: too little for 200M objects.

## The bootstrap that never ended

It had taken 71 s on 226 machines. On 749, with 1,024 partitions, a build asks for up to 560,000 connections at once, between one-core machines
whose tunnels took seconds to reach a new peer. The logs of two coordinators showed two faults, and a story written for them a third.

| fault | evidence | now (`ce9721a`) |
| --- | --- | --- |
| The coordinator dialled everybody at once, missed its heartbeats and was marked down. The next collector then began a build, whose marker cancelled the first. The two took turns | their markers alternate, 6 to 12 s apart | A collector replaces another's build only after 20 s as the first that is up. Copies are begun 64 partitions at a time |
| A copy was dropped for good after one failed call from the coordinator, or three from any of its 1,024 senders | about 3,000 "takes no part" lines on each, some for dials that timed out | Six attempts. A store has 64 calls open, and starts at its own place in the list |
| The leader took a partition whose copies had not begun within 15 s for a lost one, and so discarded the build | the story, not the logs | It waits 50 s during a build |

Each has a story in `RebuildStoriesTest` that fails without the change. **The change has been run on 16 storage machines at most**, so
whether it is enough at 749 is not known. The price is that a coordinator that really dies is replaced 20 s later.

The first version had only the first two changes, and failed its own story: waiting longer for a copy to begin ran into the leader's 15 s.
Beginning 64 partitions at a time would have made that more likely in a large fleet, not less.

**Wrong guess.** We had counted the bootstrap's all-to-all as messages and bytes, which are small, and not as first connections. The
simulator has no cost for those.

## An audit and a rebuild under load

One run of `fleet --import --parents --duration 30s` at `826b1ea`, on 64 storage machines with 256 partitions. Beside them were 3 ledger members with 8 cores,
3 gateways with 4, 4 relays with 2 and a client with 8. While the rebuild ran, three to five storage machines were at 90 to 100% of their core, against a median of 55 to 60%.
On two that we looked at, the host took 11% and 21% of it.

| 200M objects, 4,000 commits/s | time | commit p99 | just before | ratio |
| --- | --- | --- | --- | --- |
| bootstrap after the import, without load | 111 s, of which about 28 s were its audit | | | |
| audit | 93 s | 119 ms | 213 ms | 0.56×; but **1.65×** the 72 ms just after |
| rebuild | **not ended after 734 s**; 955 s with help | 508 ms, with the 170 s of help | 72 ms | 7.1× |
| its backlog of 7M orphans | 122 s more | 149 ms | | |

The audit's 0.56× means nothing: the half minute before it was disturbed, as the race before that had been, and we do not know by what. The other
five half minutes without re-links or whole-graph work had a p99 of 63 to 119 ms.

**The rebuild's copies were built in 82 s, and the audit that ends it then did not finish.** After 734 s the coordinator gave up, because a collector had not answered
`SumIndex` in 20 s, and began the whole build again. Shortly before, it had the sums of 696 of the 768 index copies. The cause, from that log line, heap histograms and the code:

- A slice is 8 paced steps, 12 copies share one pacer, and a rest on a crowded core is up to 250 ms. That is 24 s, and the audit waits 20 s.
- A call that is sent again does not stop the first scan. On one slow machine, 23 to 43 steps were waiting for 12 copies.
- The bootstrap starts a failed audit again for 10 minutes without logging it, so we do not know how many failed.

An operator's audit has the same limit, and the one before had passed. We first blamed the marking of old orphans, which the audit had not reached.

To let the run go on, we left under 8 GiB free on the 11 busiest machines, which makes their pacers work flat out, and freed the space when the rebuild had ended.
The second build and its audit took 220 s. Nothing was reclaimed for 16 minutes, and the status said that the promise was suspended.

`0feb47d` ends a slice after 4 s, however few steps it has taken, and logs each failed audit. A longer timeout would only have moved the limit, and slowed the notice of a dead node.
`SlicesTest` has the arithmetic above. [The next run](#the-same-run-with-the-fix) had no timeout. One step still waits for every other copy of its lane, so some 60 copies on one saturated core would time out again.

**The burst that followed was slower than at `bb4614e`**: reclaimed in 88 s against 41, bytes back in 119 s against 74, and purged in 124 s against 87. The leader and two storage
machines were killed as the window ended, and the slowest commit took 2.5 s. One run cannot say whether the slow machines, the rebuilt index or the code made the difference.

## The same run with the fix

One run at `039ead8`, with the same command and layout on other machines, and no help. The client's machine also logged the status once a second,
and every machine its load. The check passed, with 150,135,393 objects live and 57,833,737 reclaimed, and the audits were clean.
The import took 188 s, its bootstrap 127 s and the last audit 22 s, all without load.

| 200M objects, 4,000 commits/s | time | commit p50, p99, worst | p99 against that before |
| --- | --- | --- | --- |
| editorial | | 60, 121, 277 ms | |
| hub | | 55, 119, 310 ms | 0.99×, at the same rate |
| a quarter of the commits re-link | | 37, 114, 334 ms; the re-links' p99 was 135 ms | |
| audit | 100 s | 35, 80, 250 ms | 0.95× of 84 ms |
| rebuild | **463 s** | 61, 966, 1,871 ms | **12×** of 81 ms |
| its backlog of 3.6M orphans | 52 s more | 66, 469, 655 ms | |
| burst of 50M: reclaimed | **84 s** | 84, 1,656, 2,035 ms, with the election | 16× of 104 ms, paused |
| 90% of its bytes back; purged on every copy | 114 s; 168 s | 47, 135, 323 ms | 1.30× |

| other figures | |
| --- | --- |
| ordinary orphans reclaimed, p99 | 5.3 s in the first half minute, then 1.1 to 1.5 s; 4.1 s while the burst was reclaimed, and 2.1 s while it was purged |
| waits at a seal | 819, with a mean of 21 ms; 13 were over 100 ms, and none over 250 |
| worst lags in the burst | analysis 1.6 s; reclaim and purge 95 s |
| worst lags in the rebuild | analysis 143 s, reclaim 459 s, purge 76 s |
| `explain`, slowest of 21 | 968 ms, and one was `UNDECIDED` |
| cores busy before the rebuild | ledger 3.4, gateways 3.0, relays 2.0, stores 9.9, collectors 8.0 |
| resident MB at the end, largest | ledger member 2,960, gateway 873, relay 1,601, store 1,791, collector 1,232 (1,440 after the rebuild) |

Commits were slower than in the last run from the start, when p50 and p99 had been 27 and 68 ms.
The host took 29% of the ledger leader's machine in the first minute that was measured, and 4 to 6% before and during the audit.

### The rebuild

The copies were built in 143 s, against 82 s before; one machine was 93% busy, and the median 50%. They took 40 s more to catch up with the log, and
the audit 280 s. No audit failed on a timeout, although five machines were saturated throughout it.

**Sweeps run during that audit, and all of them are refused.** The leader takes no sweep's step until the index is built. A collector knows only of an
operator's pause, so it searches, is refused, and searches again, unpaced, with ever more candidates due.

| | the operator's audit | the rebuild's audit |
| --- | --- | --- |
| time | 100 s | 280 s |
| sweeps executed; retried | 24,403; 12 | 0; 671,647 |
| index rows that sweeps read | 19,000 a second | 780,000 a second, and up to 1.1M |
| storage machines over 90% busy | 1 | 5, at 96 to 100% |

Those five were the five whose collectors read the most rows, up to 8.6 times the median, as they also did under ordinary load. We supposed that they hold the most popular objects,
and that the futile sweeps caused both the slow audit and the p99. [The next run](#the-same-run-without-the-futile-sweeps) bore out only the first. Meanwhile the host took 21 to 23% of those machines and 34% of the leader's.
The run at `826b1ea` had them too: 404,313 retries after five minutes.

### The burst

The leader and two storage machines were killed as the window ended, and started again 30 s later. The large sweep ran once, and was sealed for at most 112 ms.
In its time 58 sweeps were retried, 13 were blocked, and no candidate was parked.

| from the window's end | this run | at `826b1ea`, from its logs | storage machines, median load |
| --- | --- | --- | --- |
| the election and the search | 40 s | 44 s | 45% |
| condemning, sealing and executing | 32 s | 31 s | 40% |
| the benchmark reads its 50,000 probes | 13 s | 13 s | 96%, as the purge began |

So the objects were reclaimed after 72 s, and the figure of 84 s includes the reads that confirm it. The sweep was not short of processors, except perhaps on its own machine, which was 83% busy in the search.

- **Each dead collector's whole share fell to one other.** Those two read 1.5 to 1.65M rows in each pass, and the median collector 0.79M. Both passes wait for the slowest partition.
  Twice in the search, for 4 to 6 s, the median collector read next to nothing, while those two and the sweep's own read on. The two machines were only 32 to 65% busy,
  so we suppose that their pacers set the rate. A pacer's share is not in the status.
- **Condemning slowed while the killed nodes caught up**: 0.86M rows a second for 16 s, against 1.8 to 3.3M before and after. It ended as the ledger member and the stores had caught up.
  Slower commits would lower every pacer's share, but we did not see whether they did.

The run at `bb4614e` also had kills, and took 41 s. Its logs are lost, so why it was twice as fast is still not known, and both slow bursts followed a rebuild.

"Purged" now waits for the slowest copy, so 168 s does not compare with the earlier 124 s. A restarted store was the last to drop its objects.

## The same run without the futile sweeps

One run at `e57c464`, which starts no sweep until a new index has been audited. It had the same command and layout on other machines, and no help. The check passed, with 150,134,349 objects live
and 55,981,954 reclaimed, and the audits were clean. The import took 192 s, its bootstrap 123 s and the last audit 31 s, all without load.

| 200M objects, 4,000 commits/s | time | commit p50, p99, worst | p99 against that before |
| --- | --- | --- | --- |
| editorial | | 29, 67, 143 ms | |
| hub | | 30, 60, 132 ms | 0.90×, at the same rate |
| a quarter of the commits re-link | | 33, 97, 319 ms; the re-links' p99 was 115 ms | |
| audit | 131 s | 28, 71, 350 ms | 1.20× of 59 ms |
| rebuild | **184 s** | 30, 770, 1,181 ms | 2.18× of 353 ms; but **14×** the 54 ms after its backlog |
| its backlog | 19 s more | 31, 72, 250 ms | |
| burst of 50M: reclaimed | **81 s** | 29, 995, 1,598 ms, with the election | 19× of 52 ms, paused |
| 90% of its bytes back; purged on every copy | 116 s; 178 s | 31, 68, 255 ms | 1.31× |

The rebuild's 2.18× means nothing: the half minute before it was disturbed, and we do not know by what. The other five half minutes without re-links or whole-graph work had a p99 of 52 to 67 ms.

| other figures | |
| --- | --- |
| ordinary orphans reclaimed, p99 | 10.2 s in the first half minute and 3.0 s in the second, then 1.1 to 1.8 s; 2.8 s while the burst was reclaimed, and 2.0 s while it was purged |
| waits at a seal | 742, with a mean of 19 ms; 12 were over 100 ms, and none over 250 |
| worst lags in the burst | analysis 0.84 s; reclaim and purge 105 s |
| worst lags in the rebuild | analysis 110 s, reclaim 182 s, purge 33 s |
| `explain`, slowest of 21 | 985 ms, and two were `UNDECIDED` |
| cores busy before the rebuild | ledger 3.2, gateways 2.9, relays 1.7, stores 10.4, collectors 8.7 |
| resident MB at the end, largest | ledger member 2,557, gateway 847, relay 2,026, store 1,779, collector 1,766 |

| the rebuild | at `039ead8` | at `e57c464` |
| --- | --- | --- |
| building the copies | 143 s | 110 s |
| catching up with the log | 40 s | 22 s |
| the audit | 280 s | 52 s |
| sweeps retried in that audit; rows that they read | 671,647; over 210M | 0; 0 |
| storage machines over 90% busy in it | 5 | 0 |

So the fix shortened the audit, and the rebuild now misses its 3 minutes by 4 s. The machines were also less crowded, which may account for the first two rows.

**Wrong guess: the futile sweeps were not needed for the high p99.** It fell only from 966 to 770 ms. By the status's count of commits, nearly all the stalls came in the 18 s in which the 768 new copies
caught up with 110 s of log, and none in the audit. No machine was saturated then. The ledger's two followers went from 15% to about 40% of their 8 cores, and their memory from under 2 GB to 5.7 and 6.6 GB.
We suppose that reading the old log for those copies delays their part in commits. That was not tested.

**The burst went as before.** The leader and two storage machines were killed as the window ended. The election and the search took 45 s, condemning to executing 27 s, and the benchmark's probes the rest.
The sweep was sealed for at most 317 ms. All three slow bursts followed a rebuild, and why `bb4614e` took 41 s is still not known.

## What else showed

- **The first orphans are slow**: a p99 of 3.9 s on 64 machines and 8.6 s on 226, and 1.0 and 1.6 s from the second half minute. We suppose cold
  code and first connections between collectors. It was not profiled.
- **Small fleets are cheaper.** The same load kept 16 cores of stores and collectors busy on 64 machines, and 29 to 50 on 226, falling as they
  warmed up. Each copy saves, pulls and gathers on its own timers, and a quiet JVM warms up slowly.
- **The ledger's work did not grow** from 64 to 226. While reclaiming, with a member restarting, it was 3.3 cores at 226 and 4.2 at 749. The relays' did.
- **Commit p99 is about 55 ms, not 25.** A read and its commit cross a dozen tunnels and end on one-core machines, where a G1 pause is 13 ms at the median.
  ZGC for relays, a 15 ms goal for G1, and a lower priority for the compiler were tried together on 28 machines, with no clear gain.
- **A burst on 749 machines disturbed commits more than one ten times as large on 226.** It came two minutes after their start, with a smaller
  machine leading the ledger afterwards. We do not know which of those matters.
- **`explain` is slower on a large fleet**: 904 ms for the slowest of 21 on 226 machines, and three answered `UNDECIDED`.
- **Sixteen one-core machines are too few for a 50M burst**: 197 s, five times as long as on 64, with half their cores idle. The pacer gives
  background work a tenth of a crowded core, and commit p99 stayed within 1.3×. That is the trade that [one machine](burst-latency.md) makes the other way.
- **Overload starves the collector, not the commits.** At 18,000/s on 16 machines it reclaimed 2,700 objects a second of the 30,000 that died,
  since it runs under `nice` beside a busy store. Nothing slows commits for its sake, and the status showed the lag.
- **An import can leave a slow third copy short.** Two of 192 then copied a peer, as designed, but their log called that damage. It no longer does.
