# What the fixes since fd991a4 cost

`fd991a4` and `d06bf4a0` ran alternately, three times each, on a 32-core machine that ran nothing else. The command is the first of [performance.md](../docs/performance.md). All six runs passed their check.
`d06bf4a0` lacks the later changes to placement, the gateways' probes and the count of rings. The fixes were not measured one by one.

| | `fd991a4` | `d06bf4a0` |
| --- | --- | --- |
| reclaimed, s | 0.24, 0.25, 0.19 | 0.32, 0.25, 0.25 |
| space first back, s | 1.0, 3.9, 1.1 | 2.0, 2.9, 1.2 |
| space back to stay, s | 41.7, 40.1, 41.5 | 32.6, 28.8, 30.6 |
| purged, s | 51.3, 49.6, 52.0 | 31.7, 28.1, 29.6 |
| commit p99, against paused | 1.39, 1.49, 1.91 | 1.91, 1.39, 1.66 |
| CPU for each dead object, µs | 59, 47, 56 | 60, 42, 43 |
| the stores' resident memory, MB | 2,448 to 2,544 | 2,767 to 2,800 |
| the collectors' resident memory, MB | 5,052 to 5,193 | 5,256 to 5,394 |

We expected the purger's lost head start to delay the first crossing. Three runs cannot show that: the ranges overlap. The space stays back about 10 s sooner.
In the second run of `d06bf4a0`, commit p99 after the purge was 112 ms, against 13 to 16 ms in the other five. The cause is not known.

## `feadd9ef`

The same comparison, after the fixes to the ledger's clock, the stores' reserve and the slow shapes.

| | `fd991a4` | `feadd9ef` |
| --- | --- | --- |
| reclaimed, s | 0.31, 0.30, 0.30 | 0.26, 0.26, 0.33 |
| space first back, s | 1.1, 3.5, 1.4 | 1.5, 1.7, 32.7 |
| space back to stay, s | 40.3, 39.6, 41.1 | 35.7, 35.3, 38.4 |
| commit p99 from the detach until purged, against paused | 1.46, 3.31, 1.62 | 1.63, 1.60, 1.76 |
| commit p99 after the window, against paused | 1.37, 1.36, 1.33 | 1.82, 1.61, 1.86 |
| CPU for each dead object, µs | 54.5, 58.5, 60.9 | 49.9, 49.7, 53.4 |

Commit p99 after the window is worse in all three runs, and the stores' memory is 7% up. One first crossing took 33 s.

## `78fe87b5`

After the fixes to the windows' confirmation, the sets in use and full disks.

| | `fd991a4` | `78fe87b5` |
| --- | --- | --- |
| reclaimed, s | 0.26, 0.28, 0.25 | 0.37, 0.50, 0.46 |
| space first back, s | 1.0, 7.6, 1.5 | 2.5, 4.9, 32.3 |
| space back to stay, s | 40.5, 46.2, 39.7 | 34.3, 31.7, 37.0 |
| commit p99 from the detach until purged, against paused | 1.38, 2.08, 1.89 | 11.7, 35.9, 13.0 |
| ordinary orphans, reclaimed, p99, s | 0.68, 0.75, 0.66 | 0.98, 1.33, 1.04 |
| the ledger's resident memory, MB | 1,821 to 1,873 | 3,436 to 3,931 |

Reclaiming is later by the confirmation of each window's end. The commit p99 was [a bug](bugs/sets-in-use-slowed-commits.md), which no test had shown.

## `e870876c`

With that bug fixed.

| | `fd991a4` | `e870876c` |
| --- | --- | --- |
| reclaimed, s | 0.25, 0.30, 0.25 | 0.37, 0.35, 0.35 |
| space first back, s | 1.4, 1.5, 0.9 | 1.6, 1.6, 1.3 |
| space back to stay, s | 40.9, 42.1, 40.4 | 34.1, 35.3, 33.7 |
| commit p99 from the detach until purged, against paused | 1.51, 1.54, 1.80 | 1.75, 2.35, 1.55 |
| commit p99 before the detach, ms | 14.6, 14.4, 15.1 | 17.6, 15.6, 15.9 |
| CPU for each dead object, µs | 60, 50, 50 | 49, 60, 56 |

## `71e117b7`

After the dated links, the count's bound and the feed's positions. It lacks the last fixes to the count, to `preview` and to placement, and still has the sift's stages.
The host starved the runs in brackets, which waited 830 to 3,260 s for their cores; the others waited under 10 s. So one quiet run of `fd991a4` stands against two.

| | `fd991a4` | `71e117b7` |
| --- | --- | --- |
| reclaimed, s | (0.29, 0.25), 0.31 | (0.48), 0.51, 0.43 |
| space first back, s | (65.6, 2.1), 2.4 | (37.5), 1.7, 1.4 |
| space back to stay, s | (not within the run, twice), 41.1 | (not within the run), 34.0, 35.2 |
| commit p99 from the detach until purged, against paused | (38.4, 4.5), 1.51 | (22.7), 1.46, 1.65 |
| commit p99 before the detach, ms | (5,014, 20.2), 14.1 | (76.7), 16.4, 17.3 |
| ordinary orphans, reclaimed, p99, s | (1.23, 0.80), 0.66 | (1.23), 0.76, 0.77 |
| CPU for each dead object, µs | (81, 58), 44 | (36), 56, 59 |
| the collectors' cores before the detach | (3.1, 2.2), 2.0 | (4.1), 2.8, 2.9 |

In all three pairs reclaiming is about 0.2 s later, and the collectors use a quarter to a half more CPU under the ordinary load. Which change costs that was not measured.
