# Time to space on one machine, against 0.2.0

A burst of 5M aged objects with a 60 s window, under 4,000 commits/s and a sweep limit that can bind, on 32 cores that ran nothing else. The runs alternated, each on a fresh seed, and each passed its check.
`e9956a61` has the [judge](judge.md), [parked releases](parked-releases.md), dead headers that stay, and pacing by harm. Each commit ran its own benchmark.

| | `fa252377` | `e9956a61` | target |
| --- | --- | --- | --- |
| ready, s | 38.4, 34.7, 40.0 | 10.6, 10.1, 13.5 | 20 |
| space first back, s | 1.5, 2.2, 31.7 | 1.3, 5.5, 4.4 | |
| **space stays back, s** | 30.2, 30.6, 34.7 | 31.4, 29.4, 33.8 | 3: missed |
| least that is back after that crossing | not measured | 83%, 80%, 79% | 90% |
| purged, s | 37.9, 36.5, 40.2 | 27.4, 29.1, 27.9 | |
| CPU for each dead object, µs | 73, 61, 55 | 44, 43, 49 | 10: missed |
| commit p99 against paused: throughout | 1.57, 1.77, 1.47 | 1.62, 1.56, 1.77 | 1.15: missed |
| the same after the window | 1.51, 1.60, 1.38 | 1.40, 1.76, 1.97 | |
| busiest collector, against the median | 1.59, 1.06, 1.09 | 1.44, 1.90, 1.23 | |

**The main figure did not move.** With 1M objects and no editors, leaving the headers had taken it from 44 s to 1.8 s, and we expected that to carry over. It did not.

Here disk use still rises until it is about 120 MB over the goal, and falls for good only when the purge ends. So the index's rewritten blocks are the suspect: each is in the table twice until it is compacted, and under
load the purge takes 28 s. That is a reading. The next run should record each role's disk use through the purge, and then bound what may be rewritten ahead of a compaction.

The CPU figure leaves out the removal of the dead headers, which is put off for up to a week. The first crossing and the p99 after the window are worse in two runs of three.

[That run, and the cure](purge-by-ranges.md), followed.
