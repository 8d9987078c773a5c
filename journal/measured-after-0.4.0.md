# Time to space and commits, against 0.4.0

The versions ran alternately, three times each, on 32 AMD EPYC cores that ran nothing else. Cells list every run, and every check passed. The commands are A and B of [the performance page](../docs/performance.md#running-the-benchmarks).
The default window was not run.

## A burst of 5 million

| | 0.4.0 | `bf014452` |
| --- | --- | --- |
| Seed | 1482482366, 2133383106, 261418037 | 1246943490, 1539403020, 1178935123 |
| **Time to space that stays, s** | **10.6, 2.8, 7.1** | **7.5, 6.9, 6.8** |
| Space first back, s | 4.7, 2.8, 7.1 | 6.6, 6.9, 6.8 |
| The same on the stores alone, s | 2.4, 1.9, 2.4 | 2.3, 1.1, 1.3 |
| Least space back after it first was, % | 89, 90, 90 | 90, 90, 91 |
| Space back at the end, % | 111, 109, 107 | 125, 123, 122 |
| Still waiting at the end, MB | 482, 482, 482 | 1.5, 1.5, 1.5 |
| Peak disk use above that before, MB | 304, 365, 338 | 325, 318, 339 |
| Largest rise after the window, MB: ledger | 35, 39, 40 | 97, 58, 68 |
| stores | 85, 38, 51 | 38, 38, 34 |
| collectors | 55, 57, 46 | 54, 44, 41 |
| Ready after the detach, s | 10.8, 9.6, 11.8 | 8.0, 8.0, 8.6 |
| Purged, s | 17.6, 16.9, 18.8 | 17.2, 17.1, 17.6 |
| No work left, s | 19, 24, 23 | 64, 65, 65 |
| CPU for a dead object, µs | 35, 41, 53 | 56, 43, 58 |
| Commit p99 with reclaiming paused, ms | 17.0, 14.2, 18.1 | 12.2, 13.1, 13.9 |
| Commit p99 against that: in the window | 1.4, 1.3, 1.3 | 1.3, 1.2, 1.4 |
| until the set is purged | 1.8, 1.4, 1.6 | 2.1, 1.9, 2.1 |
| later | 0.9, 1.4, 1.1 | 1.3, 1.8, 1.4 |
| Longest commit, ms | 82, 63, 86 | 72, 57, 59 |
| Before the detach: servers' cores | 14.4, 12.9, 14.4 | 9.0, 8.7, 11.2 |
| commit p50, ms | 11.3, 7.3, 8.4 | 6.0, 5.6, 7.1 |
| commit p99, ms | 24.5, 14.4, 15.9 | 17.4, 11.3, 16.0 |
| Afterwards: servers' cores | 12.2, 11.5, 13.1 | 7.8, 10.8, 9.6 |
| Time that the cores waited for the host, s | 150, 6, 29 | 8, 50, 5 |

**Time to space is no better than in 0.4.0, and misses the target of 2 s.** The stores free their part in 1 to 2 s. But [disk use](../docs/disk-use.csv) has risen by about 120 MB during the window, which is the whole margin, so the goal is met only when the index starts to shrink.
The newer version also removes the 482 MB that 0.4.0 leaves waiting, so its CPU covers more work, and it is watched for longer.

## The same burst before partitions took turns

These runs showed a regression at 5 million, which [turns](taking-turns.md) ended.

| | 0.4.0 | `97076bbf` |
| --- | --- | --- |
| Seed | 791212554, 29464347, 481165749 | 1576453028, 1058858942, 597778188 |
| **Time to space that stays, s** | **5.6, 7.4, 6.7** | **64.2, 16.7, 45.0** |
| Space first back, s | 1.4, 3.4, 6.1 | 11.2, 2.9, 2.1 |
| The same on the stores alone, s | 1.4, 1.6, 2.6 | 0.9, 1.2, 0.6 |
| Least space back after it first was, % | 86, 87, 88 | 89, 84, 81 |
| Space back at the end, % | 108, 112, 109 | 121, 122, 121 |
| Still waiting at the end, MB | 482, 482, 482 | 1.0, 1.2, 0.9 |
| Peak disk use above that before, MB | 295, 328, 270 | 619, 666, 508 |
| Largest rise after the window, MB: ledger | 35, 32, 32 | 128, 129, 137 |
| stores | 74, 92, 54 | 137, 81, 101 |
| collectors | 56, 48, 50 | 78, 78, 75 |
| Ready after the detach, s | 10.2, 10.2, 10.2 | 8.0, 8.0, 8.0 |
| Purged, s | 17.3, 16.3, 17.9 | 19.9, 21.5, 19.3 |
| No work left, s | 26, 29, 24 | 73, 73, 73 |
| CPU for a dead object, µs | 42, 40, 30 | 47, 48, 40 |
| Commit p99 against paused: in the window | 1.5, 1.3, 1.4 | 1.1, 1.5, 3.9 |
| after it | 1.8, 2.6, 1.7 | 1.4, 1.8, 2.1 |
| Longest commit, ms | 58, 67, 47 | 62, 44, 137 |
| Before the detach: servers' cores | 13.0, 12.7, 13.4 | 8.4, 9.3, 9.3 |
| commit p50, ms | 7.5, 7.6, 7.7 | 5.7, 6.3, 6.0 |
| commit p99, ms | 21.9, 20.5, 15.7 | 11.8, 15.6, 13.2 |
| Afterwards: servers' cores | 11.8, 11.6, 12.1 | 7.7, 7.9, 7.9 |
| Time that the cores waited for the host, s | 79, 5, 11 | 5, 5, 7 |

The goal is 1,081 MB below the level before the detach. Disk use passed it by 14 s, and then lay near 1,230 MB below, where 0.4.0 lay near 1,310.
The first run of 0.4.0 to be [measured this way](tested-after-0.4.0.md) took 20.6 s, so the figure is brittle there too.

## A burst of 20 million

The window was 90 s.

| | 0.4.0 | `bf014452` |
| --- | --- | --- |
| Seed | 705641017, 201849568, 121053670 | 1288704351, 1999326254, 171641241 |
| **Time to space that stays, s** | **33.1, 52.0, 65.4** | **17.2, 10.6, 4.6** |
| Space first back, s | 32.5, 52.0, 65.4 | 3.0, 8.9, 4.6 |
| The same on the stores alone, s | 32.5, 52.0, 65.4 | 2.7, 3.7, 3.0 |
| Least space back after it first was, % | 92, 109, 107 | 87, 89, 90 |
| Space back at the end, % | 113, 113, 112 | 131, 132, 133 |
| Still waiting at the end, MB | 1,922, 1,922, 1,922 | 1.5, 1.5, 1.5 |
| Peak disk use above that before, MB | 584, 545, 467 | 1,103, 1,039, 862 |
| Largest rise after the window, MB: ledger | 37, 43, 58 | 112, 85, 94 |
| stores | 229, 281, 201 | 126, 92, 94 |
| collectors | 233, 295, 299 | 246, 434, 269 |
| Ready after the detach, s | 40, 42, 54 | 24, 29, 31 |
| Purged, s | 50, 67, 81 | 43, 38, 37 |
| No work left, s | 51, 68, 82 | 127, 128, 128 |
| CPU for a dead object, µs | 39, 35, 25 | 42, 46, 30 |
| Commit p99 with reclaiming paused, ms | 15.3, 12.9, 15.6 | 11.5, 13.1, 11.6 |
| Commit p99 against that: **in the window** | **1.4, 2.0, 2.3** | **10.0, 9.7, 9.3** |
| until the set is purged | 6.6, 22.8, 18.8 | 7.2, 21.2, 13.3 |
| over both | 4.6, 10.0, 10.4 | 9.6, 14.7, 10.0 |
| later | 1.1, 1.4, 1.2 | 1.4, 1.5, 1.4 |
| Longest commit, ms | 184, 645, 678 | 271, 481, 283 |
| Time that the cores waited for the host, s | 36, 13, 388 | 6, 19, 148 |

**The space stays back five times sooner, but commits pay for that during the window.** Their p99 is about 115 ms there, and the peak is twice as high.
We think that the plans fall behind their timetables and [buy their time from the commits](ready-when-the-window-ends.md), since the stores must move 19 GB in about a minute. That was not traced. The default window leaves them ten times as long.

The target of 4 s is missed. The stores meet it, but the collectors grow by up to 430 MB as their purge begins, against a margin of 480.

## Commits on four cores

Winnow warmed up for 110 s, so its compilers may not have finished. Each of its runs was followed by one of a peer.

| | 0.4.0 | `35e1ef5f` | etcd 3.7.4 | PostgreSQL 15 |
| --- | --- | --- | --- | --- |
| Peak transactions a second | 3,786, 3,435, 3,933 | 7,380, 6,784, 7,162 | 5,084, 5,884, 4,969 | 5,960, 6,945, 6,496 |
| Servers' µs for each | 953, 1,043, 919 | 442, 492, 464 | 557, 497, 577 | 501, 432, 469 |
| p99 at the peak, ms | 183, 185, 164 | 81, 104, 85 | 119, 93, 121 | 27, 24, 24 |
| At 1,000 a second: µs | 3,018, 2,840, 2,950 | 2,067, 2,108, 2,187 | 2,377, 2,372, 2,364 | 1,026, 996, 1,043 |
| p50, ms | 9.4, 7.6, 10.0 | 4.2, 4.4, 4.6 | 4.5, 4.0, 4.3 | 2.0, 2.0, 2.1 |
| p99, ms | 29.5, 30.6, 29.0 | 19.9, 23.5, 17.4 | 22.0, 18.3, 28.7 | 3.4, 3.4, 3.5 |

The peak is 1.9 times that of 0.4.0, and above etcd's. Its range overlaps PostgreSQL's, whose latency is far lower.
