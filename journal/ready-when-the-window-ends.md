# Being ready when the window ends

## The problem

A burst of 20M objects had its space back 40 to 48 s after a window of 90 s. The stores' disk turns worked 190 s and rested 800 s, on a disk that writes 1.7 GB/s.

## The limit

With one small body in four dead, a store must write four bytes for each that it frees: 19 GB for 20M objects in three copies, or 11 s on that disk. Nothing can move before the judge's verdict.

In a profiled 5M burst with a 45 s window, the verdict took 35 s, the condemning 2 s, and the plan's search for addresses about 20 s. So the moves began after the window had ended.
**The pacing of the moves was the smaller part.** We had also meant to plan before the set closes. That would gain only the 1 to 2 s of condemning, and was not built.

## What changed

| before | now |
| --- | --- |
| Each region of 1 MiB had up to two fsyncs | Up to 4 MiB of moves have one for each file |
| A visit moved 16 MiB between two saves | 32 MiB, so each partition takes that much more space for a moment |
| Slow commits cut the disk's share to a tenth of a queue, however near the deadline | A plan has a timetable. As it falls behind it is assured of up to two queues, and after the Execute of one |
| The search for addresses had a quarter of a lane, or an eighth on a busy machine | It counts as due once its pace would take over a fifth of the time |
| At most 32 bytes were written for each byte returned, so a set among 40 times as many tiny bodies stayed for hours | 256, while a plan is on time. A plan that falls behind passes over such regions |

Two clusters ran on the same four crowded cores, two minutes apart: 3M dead objects, one copy, 100 commits/s, a 40 s window, one run each. The verdict came at or after the window's end in both, so this is the worst case.
The changes were not measured apart, and the last came later.

| | before | after |
| --- | --- | --- |
| From the condemning until the stores' space is back | 22 s | 11.5 s |
| The disk's turns worked | 11.1 s | 6.8 s |
| Commit p99 after the window, against paused | 3.6× | 9.9× |
| The stores' largest rise | 42 MB | 114 MB |

**A late plan now buys its time from the commits.** How much of that 9.9× was the crowded machine we cannot say. A 5M run on a still busier machine missed its window by more than the old code had, because the verdict took 55 s.
With 120,000 dead among 39 times as many, the stores moved 17 bytes for each, and fell by 90% within 1 s. They had grown by 2 MB of the 9.6, so the goal was met only with the headers, after 18 s.
Nothing was run at 20M, or on a quiet machine, and we did not look for a regression since 0.3.0.

## Pacing by what the gateways see

The pacer saw only the ledger's slowest batch, and yielded once that had doubled. Each gateway now shows the 95th percentile of its last half second, and ticks carry the highest. Under 40 commits a second they carry the ledger's figure, as before.

A lane learns the usual latency while its background work takes under 5% of its time. While it takes more, a rise by a quarter counts as harm. So a lane that was at rest when commits slowed down is not held to account.

| not done | why |
| --- | --- |
| The 99th percentile | At 2,000 commits a second it rests on ten commits. In [an earlier trial](burst-latency.md) the 90th rose with it |
| Blaming the store that a slow commit waited for | Collectors do as much harm, and no commit passes through them |
| Dropping the half share that work is assured of | The slowest machine decides when a sweep ends. So harm can at most halve the lanes' work, which may be too little for 1.2× |

Only `PacerTest` and a story show this at work. On the machine that we had, paused p99 ranged from 33 to 100 ms.

Early work also paid for its wait for a core, so a saturated collector [rested 153 s](where-the-time-goes.md) in one walk. All work on a lane now pays for its CPU time alone.
