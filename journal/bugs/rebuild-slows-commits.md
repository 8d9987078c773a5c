# Open: a rebuild under load slows commits

On 64 machines, commit p99 was 14 times as high during a rebuild. Nearly all the stalls came while the new copies [caught up with the log](../fleet-runs.md). That reading the old log delays the ledger's members is still a guess.

The simulator charges nothing for CPU, so no commit is slower there. `RebuildUnderLoadStoriesTest` counts the supposed cause instead. After a build of 30 s, the collectors pull 1.14 MB of the log in one second, against at most 0.13 MB before. It wants less than four times.

**Tried: a bound on catching up.** Collectors got at most 0.3 s of the log in a pull, and rested so as to take it at three times the clock's speed. We dropped that, for two reasons.

The story did not change: its peak was 0.71 MB with and without the bound. Its copies have caught up 4 s after the order, and it is the audit that takes 30 s. The peak comes after the build, from the verdicts and sweeps of the orphans that have waited.
So the story does not count the cause that it names. To pass it, overdue reclaiming would have to be slower, and that work already yields when commits slow down.

Real processes showed no stall to cure. These are single runs of 10 nodes on four crowded cores, with 4 million objects and up to 500 commits a second:

| | commit p99 before | while the copies are written | while they catch up and are audited | that phase took |
| --- | --- | --- | --- | --- |
| No bound | 83 ms | 91 ms | 87 ms | 12 s |
| With the bound | 47 ms | 79 ms | 71 ms | 20 s |

The bound adds half of the writing time to the time in which nothing is reclaimed. The fleet's stall is still unexplained, and needs many machines. The overload brake is not its cause, since a rebuild turns that off.
