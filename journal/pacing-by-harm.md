# Resting only for someone's sake

## The problem

On a cluster with no client, a burst's background work rested three to five times as long as it worked. The [pacer](pacing.md) had five reasons:

1. Any ledger batch over 10 ms counted as a slow commit, also one with no commit in it.
2. A busy machine counted as harm, though the work itself made it busy.
3. Work with a far deadline took only the share that it needed.
4. Every slice was charged at least 1.5 ms.
5. A slice was charged its wall time, so a lane that had waited for a core then rested for that wait.

## The choice

A tick now reports only batches with commits, and 0 if there were none. After a second of such ticks, with no read of its objects, a lane lifts
its limits. The first commit or read brings them back. Work that is due pays for its CPU time alone.

1M aged objects, no editors, one run each on six cores of a crowded machine, both with the [headers left](dead-headers.md). The first run had more competition.

| | lanes worked | rested | the disk's turns rested | purged |
| --- | --- | --- | --- | --- |
| Before | 21 s | 110 s | 6.4 s | 32 s |
| **After** | 40 s | **3.7 s** | 0 | **12 s** |

"Worked" is wall time, which includes waiting for a core. The five reasons were not measured apart.

| not done | why |
| --- | --- |
| Charging the disk's turns their CPU time | They hardly use any. Their wait is the cost |
| No least charge when idle | A loop that polls through the pacer would spin. It is 0.25 ms |
| Calling less than twice the usual latency harm | Paused p99 ranged from 15 to 209 ms within one run, so this machine could not judge it. At 200 commits/s the lanes still rested 137 s for 33 s of work |

## Folding hashed ids

A tick without commits folds four steps instead of one, which is 10,240 hashed ids a second in each partition. The node's own idleness cannot set the pace:
index copies name their batches by the steps, so [the pace must follow from the log](bugs/upgrade-in-a-fold-left-dead-rows.md). More steps would hold a lane
for longer at each tick, and were not tried. 200,000 hashed ids in one partition are now purged in 23 s, where the old pace needs 78.
