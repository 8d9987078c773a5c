# Background work is paced by the time it really takes

**Problem.** Purging, pruning, copying and audits share loops, cores and disks with reads. They must finish a 50M burst in
minutes and barely move commit p99.

**First version** (7878365). Each lane handed out turns at a rate: slices were taken to last 1.5 ms, and to get 10 to 60% of
the time, by the ledger's commit latency and the lane's own lag. On 16 one-core machines, each with a store and a collector, a
10M burst took commit p99 from 70 ms to 1.6–2.1 s. Two guesses were wrong:

- *That a slice takes 1.5 ms.* On a shared core it can take many times that, so the next turn is already due and nothing is paced.
- *That harm shows in the ledger's latency.* A collector that starves the store beside it slows reads and validation. The
  ledger, on other machines, sees nothing.

**Second version.** Slices run one at a time, and each is followed by a rest in proportion to its wall time, which includes time lost to
other processes. The pacer also watches how late its own rests end: over 3 ms on average counts as strain. That needs nothing
from the operating system, so it also runs in the simulator. A slice is still charged at least 1.5 ms, because copies
do their work on other threads. Punches are charged their wait for the disk ([throughput.md](throughput.md)).

The share never falls below the work's age divided by eight minutes, so a permanently crowded machine delays work and does not
stop it. A disk with less than a tenth (or 8 GiB) free lifts the limit.

**Short slices** (`1af3eac`). A store now purges for 0.5 ms at a time, with at least 1 ms between slices. The least charge of 1.5 ms would
have left such slices a third of their share, just when the share is smallest, so work that stays on the loop is charged what it takes.
That did not bring a burst's p99 down; [burst-latency.md](burst-latency.md) says what does.

## A slow disk

**Problem.** In a fault run, one store on a machine short of CPU fell 251 s behind in freeing space, and was still falling behind when the
load ended ([finding 19](promise-check.md)). Exports stopped its cleaning about half of the time. Was that lag bounded?

The share is the work's age over eight minutes, so the lag should settle where that equals the share which the disk needs. A disk that needs half
of its time is then four minutes behind: inside the promise, but with the status at risk and an alert firing, while half of the disk's time goes unused.

`SlowStoreStoriesTest` has such a store: four lanes, 40 scattered rewrites of 8 KiB a second, and pins for half of each minute. Each cell is the
range of the worst purge lag of each minute, from the 7th to the 15th, in one seeded run. The test keeps the first twelve minutes of the first row.

| a step of the disk takes, on average | the share is the age over eight minutes | it rises to all between one minute and two (`89942c8`) |
| --- | --- | --- |
| 100 ms | 131 to 177 s | 110 to 121 s |
| 200 ms | 267 to 341 s | 142 to 190 s |

So it was bounded, and the fault run had been too short to show it. The steeper rule is kept, for the disk's turns only.

- *Age over two minutes, from the start,* was not built. The usual lag of 15 to 25 s would double the disk's share in ordinary running.
- *The same rule for the loop's turns* was not built either. A 50M burst purges for about two minutes, and would end flat out on the lanes that answer reads.

The wrong guess was that the lag might be growing without end.

**A visit now stops repacking after 5 s.** In a later fault run the lag reached 361 s on a machine that had lost 41% of its CPU, with exports pinning its files two thirds of the time
([finding 21](promise-check.md)). In one gap between exports that store repacked for 34 s before its first punch, since a visit took up to 256 regions, each waiting for a turn on the loop.
`SpaceTest` has such a gap, in which nothing used to come back. This gives a starved store no more time, so it may not lower that lag by much.

## An assured share for work with a deadline

**Problem.** On one-core machines the share sits at its floor. Sixteen collectors that searched a 6M aged set worked for 13.3 s and rested for 103 s in ten seconds between them
(`5fc3ab1`; the counters `background_work_us` and `background_rest_us`). Their machines were half idle, and a 180 s window was too short to prepare in.

**What was tried.** Work inside a window kept at least 30%, and work that was due rose to 60% within 3 s, whatever the strain. That patch ran on `6c47bde`. Each cell is one run,
and the two sides had different machines, some of which were twice as slow as the rest.

| aged, 4,000 commits/s | the floor of 10% | the assured share |
| --- | --- | --- |
| 16 machines, 6M, 180 s window: the climb over the set | 91 s | 50 s |
| reclaimed, as the benchmark saw it | 115 s | 256 s |
| sweeps that had to be tried again, by about 15 minutes after the start | 17,000 | 151,000 |
| 64 machines, 50M, 10-minute window: commit p99 before the detach; paused | 81 ms; 54 ms | 250 ms; 53 ms |
| reclaimed | 43 s (`92dc56a`): the set was not yet closed 50 s before the window's end | 0.8 s |

The 16-machine runs had two-core ledger members, and both leaders were saturated, so they show less than they seem to.

**Why the share for due work lost.** After the Execute, the purge took its 60% on machines that could not spare it. On 64 machines, eleven collectors fell over 40 s behind the log. Seven were neighbours, and so held
every copy of some partitions. Ordinary sweeps touch partitions at random, so nearly all of them then failed: 840 a second were tried again, and 10 were executed. Each attempt read its rows
afresh, unpaced, 690,000 a second in all. The reclaim lag was 456 s and still growing when the run was stopped.

`789d84d` has the assured share with one more rule, that a lane which is behind the log loses it. It was not run on separate machines, and `64fc3be` takes it out.

**Kept** (`8fc67fb`): the 30% inside the window, unless the lane is behind, and nothing for due work. Each half has been run on 64 machines, and the two together have not.

**Wrong guess.** I took idle machines to mean spare capacity, but the slowest three neighbours decide.

**What was left.** The storm of retries does not depend on this patch: the run without it had one too. Ten minutes after its window, its reclaim lag was 519 s, 200,000 sweeps
had been tried again, and three neighbouring stores were too far behind the log to take commits. Quick sweeps and early probes are not paced, a failed one keeps nothing, and the share still rises with the work's age on a lane
that is behind the log.

## One pacer, by deadline and idle time

**Reproducing it cheaply.** Sixteen one-core machines with a quarter of the graph and a quarter of the commits carry the same load each as 64 do: `burst --size 12500000 --objects 250000 --rate 1000`.
A run takes 18 minutes and 9 core-hours. The earlier runs on 16 had kept all 4,000 commits/s, and so had mostly measured their ledger. On `0a07a25` the overload showed at once: after the
Execute, ordinary sweeps fell from 85 a second to 35, and no machine had idle time.

**What used the time.** Counters and a profile of a collector gave four causes, of which only the last two were about pacing.

| cause | how it showed | cure |
| --- | --- | --- |
| Each of 1.25M released survivors got a sweep | 2 calls and 18 rows for each; 16,000 calls a second in place of 2,900 | [Ranks](ranks.md): a survivor that keeps its support is not queued |
| Copies removed dead rows as they applied the log | A slow copy could not put the work off, so it fell behind. A pause of 5 s in the purge also counted as quiet, and set off four whole compactions a second | Each copy removes rows in its own time, after a set's releases, one partition at a time, with one compaction |
| One copy that was behind failed a whole sweep | With many partitions in each sweep, nearly all met one | A failed call goes to the next copy |
| Quick sweeps and probes were not paced | Retries and a backlog ran back to back | They pay the pacer afterwards, by their calls and candidates. A failed one pays at the lazy rate |

**The signal.** Late timers had kept the share at its floor on machines that were half idle, since a core that two JVMs share is always a few milliseconds late. The pacer now reads how busy the
machine is. That also counts what a slice causes elsewhere: compactions, the JVM's collector, the compiler and the other process.

**The deadline.** A search does not know its size, so "just fast enough" cannot be computed. Work takes 90 s divided by the time left. Small jobs then end while that is still a sixth, and large ones get more as they need it.
Lazy work is the same thing with a deadline ten minutes off. Due work has a queue of its own, because in one queue the long rest after a lazy slice delayed it.

Each column is one run on the same sixteen machines, unless stated. Other changes landed in between, so a column is not the gain of one change alone; the rows that each was aimed at are named below.

| 240 s window | `0a07a25` | the pacer and lazy rows (`2abc9f5`) |
| --- | --- | --- |
| time to space: the stores; all nodes | 12.0 s; 96 s | 14.8 s; 106 s |
| sweeps tried again, a second, after the Execute | up to 57 | 0 or 1 |
| ordinary orphans meanwhile, p99 | 13 s | 31 s |
| commit p99 while purging | 130 ms | 78 ms |
| all settled | 195 s | 267 s |

**By itself the pacer gained no time to space.** It ended the retries and protected commits, and ordinary orphans paid for that, since they still queued behind the survivors.

| 5 s window, with ranks | a floor of 10% (`4db504c`) | half of what the deadline needs, and 20 s before releases (`80b20e7`) |
| --- | --- | --- |
| the search; the witnesses | 49 s; 39 s | about 44 s; about 35 s |
| reclaimed | 88 s | 79 s |
| time to space: the stores; all nodes | 105 s; 160 s | 87 s; 87 s |
| ordinary orphans meanwhile, p99 | 2.7 s | 3.0 s |
| commit p99 while reclaiming, against paused | 106 ms, 95 ms | 98 ms, 98 ms |

- **The assured share, which lost before, is safe now**, because the purge no longer counts as due and a lane that is behind loses it. It gained less than I expected.
- **The wait before releases is what joined the two times to space.** Releases rewrite cold blocks, and grew the index by 480 MB, a sixth of the dead bodies, until the compaction. They still do, but later, so with such small bodies disk use rises again for about a minute.
- **Wrong guess.** I put the witnesses' long tail down to slow machines. Rows read by node showed 0.9M, 1.7M and 2.5M: placement spread the first copies evenly, and left the second, which witness, at 0, 4 or 8 partitions a node. It now spreads both (`4cf2a73`).

**A fleet without supports.** On another sixteen machines the flood that gives a new index its supports timed out, and the burst took the old path. The early search confirmed live referents for 125 s and missed its window,
and ordinary sweeps fell to 3 a second. An index that 0.1.0 wrote starts the same way. So an early search now stops after 65,536 such referents, and releases wait while the sweeps are behind (`5368479`). Neither has been measured on that path.

**Considered and not built.**

- *Scattering a partition's copies more widely,* so that three slow neighbours hold no partition together. With 11 slow machines of 64, the expected number of partitions with only slow copies is 1.1 for 256 distinct sets of holders, and 0.3 for today's 64 (by arithmetic).
- *Sorting releases across senders,* so that each block is read once. Applying them was a third of a collector's samples, and here a block gets six. At 14 billion objects it gets one at most, so only the benchmark would gain.
- *Earliest deadline first,* in place of turns. A lazy purge with an earlier deadline would starve a search's requests until they timed out.

### On 64 machines

The burst of 50M among 200M objects, with a 10-minute window and 4,000 commits/s, is the run that showed the overload. One run of each:

| | `92dc56a` | ranks, the pacer and the stores' changes together (`5368479`) |
| --- | --- | --- |
| reclaimed | 43 s | 0.34 s |
| time to space: the stores; all nodes | not reached in 326 s | 7.5 s; 14.2 s |
| worst reclaim lag | 519 s, and growing | 145 s, and it recovered |
| stores too far behind to take commits | three | none |

The 16-machine runs above say which change gave what: ranks removed the survivors' sweeps, and the wait before releases joined the two times to space.
Inside the window, the search took 102 s, a second stage that found nothing 43 s, and condemning 8 s. Moving survivors away from doomed bodies took the rest, and copied 3.9 bytes for each byte freed.
With bodies this small, that copying and the index's releases are why CPU is 92 µs an object against a target of 4. With the real mix, on four machines (`4cf2a73`), the ratio was 0.097 and 10 GB came back on each in 9.1 s.

With the coordinator and the leader both killed every 30 s, on 16 machines (`d45fc67`), the burst was reclaimed 18.9 s after its window. That is about 2 s for each pair of kills, mostly because the window's clock stops without a leader.
Time to space was 30 s for the stores and 117 s for all nodes; I did not find out why the gap is so wide there.

### The slowest machine decides

With a 5 s window on the 64 machines (`222bb28`), the 50M took 267 s to reclaim: 127 s for the search along referrers, 15 s for the second stage (43 s before `6800a9f`), 3 s to condemn and 102 s for the witnesses.
I had expected about 79 s, as on 16 machines with the same load for each. Most of the fleet finished each stage in about 30 s, and then background work fell to under one core in all.
One machine had no idle time even before the detach, and its host withheld a fifth of its core. Its collector's busiest lane had worked for 148 s and rested for 544 s, where the median lane had 39 s and 100 s.

So pacing protects that machine's commits, and the whole sweep pays. No share can fix this. **Not built:** giving a slow worker's partitions to their other copies during a search, and letting any copy but the searcher's be the witness.

### On one machine, old against new

Alternating runs of the manual's 5M burst on a machine that ran nothing else. The host withheld the most CPU in the third old run.

| | `0a07a25` | `47e90bb` |
| --- | --- | --- |
| time to space, all nodes | 34.1, 38.6, 40.0 s | 1.7, 1.7, 1.7 s |
| the stores alone | 1.3, 2.5, 37.7 s | 1.7, 1.7, 1.7 s |
| purged | 22, 24, 50 s | 50, 48, 52 s |
| CPU for each dead object | 73, 66, 122 µs | 56, 58, 48 µs |
| commit p99, against paused | 1.66×, 1.51×, 4.91× | 1.67×, 1.61×, 1.16× |

The stores were already quick, so the gain is in the other nodes, which no longer grow just when the space is counted. The price is a later purge, which is the wait before releases. Part of the fall in CPU is work on headers that is [put off](lazy-headers.md), and not saved.

Because the index's purge now comes after the space is back, a small burst can dip under its goal again. In `SummaryTest` the stores had returned 21 MB after 0.8 s, and then the collector's write-ahead log grew by 2.2 MB, for under 5 s.
The benchmark's last sample fell on that, and read 79 to 85%. It now waits until the goal holds again, and reports that moment as `space_stays_s`. The figures above predate it.

### The pacer by itself, on one machine

The same 5M burst, in alternating runs. The host withheld far more CPU here (565 to 1,548 s a run, against 9 to 303 s above), so these times are less reliable.

| | `cd673bd` | the pacer and lazy rows (`2abc9f5`) |
| --- | --- | --- |
| time to space, all nodes | not reached, 43.0, 44.1 s | 37.1, 30.8, 34.9 s |
| purged | 25, 19, 19 s | 42, 34, 40 s |

So here they gained about 9 s, and doubled the time to purge. The fall to 1.7 s came with later changes.
