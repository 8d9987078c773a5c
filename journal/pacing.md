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
