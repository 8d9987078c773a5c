# From 28 machines to 772

**Question.** Message counts in the simulator said that nothing grows with the fleet. Is that so on machines, and what breaks first?
[docs/performance.md](../docs/performance.md#separate-machines) has the hardware and the figures of the runs that count.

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
`SlicesTest` has the arithmetic above. **The fix has not run on a fleet.** One step still waits for every other copy of its lane, so some 60 copies on one saturated core would time out again.

**The burst that followed was slower than at `bb4614e`**: reclaimed in 88 s against 41, bytes back in 119 s against 74, and purged in 124 s against 87. The leader and two storage
machines were killed as the window ended, and the slowest commit took 2.5 s. One run cannot say whether the slow machines, the rebuilt index or the code made the difference.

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
