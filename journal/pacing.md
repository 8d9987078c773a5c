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
