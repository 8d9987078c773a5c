# Background work is paced by the time it really takes

**Problem.** Purging, pruning, copying and audits share loops, cores and disks with reads. They must finish a 50M burst in
minutes and barely move commit p99.

**First version** (7878365). Each lane handed out turns at a rate: slices were taken to last 1.5 ms, and to get 10 to 60% of
the time, by the ledger's commit latency and the lane's own lag. On 16 one-core machines, each with a store and a collector, a
10M burst took commit p99 from 70 ms to 1.6–2.1 s. Two guesses were wrong:

- *That a slice takes 1.5 ms.* On a shared core it can take many times that, so the next turn is already due and nothing is paced.
- *That harm shows in the ledger's latency.* A collector that starves the store beside it slows reads and validation. The
  ledger, on other machines, sees nothing.

**Now** slices run one at a time, and each is followed by a rest in proportion to its wall time, which includes time lost to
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

**Still open.** The storm of retries does not depend on this patch: the run without it had one too. Ten minutes after its window, its reclaim lag was 519 s, 200,000 sweeps
had been tried again, and three neighbouring stores were too far behind the log to take commits. Quick sweeps and early probes are not paced, a failed one keeps nothing, and the share still rises with the work's age on a lane
that is behind the log.
