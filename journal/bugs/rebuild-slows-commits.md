# Open: a rebuild under load slows commits

On 64 machines, commit p99 was 14 times as high during a rebuild. Nearly all the stalls came while the new copies [caught up with the log](../fleet-runs.md). That reading the old log delays the ledger's members is still a guess.

The simulator charges nothing for CPU, so no commit is slower there. `RebuildUnderLoadStoriesTest` counts the supposed cause instead. After a build of 30 s, the collectors pull 1.14 MB of the log in one second, against at most 0.13 MB before. It wants less than four times.

**Not tried:** a bound on the rate at which new copies catch up. It would lengthen the time in which nothing is reclaimed, and only many machines can show whether it helps.
