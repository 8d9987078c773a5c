# What the fixes since 0.5.0 cost a commit

**The question.** Every call between nodes is now [admitted](admitting-calls.md), a pipe waits until its replies [have left](bugs/cancelled-replies-killed-a-gateway.md), and old versions are pruned [more often](bugs/standing-floor-kept-expired-bodies.md). All three lie on every commit's path. On crowded cores, the first alone could not be told from a cost of a tenth.

```sh
./winnow bench editorial --objects 200000 --warm-up 45s --duration 20s --no-audit
```

That is 4,000 commits a second from 900 connections, on a quiet machine with 32 AMD EPYC cores. The two programs took turns, with a fresh seed for each run. Every run's check passed.

| | 0.5.0 | `2304fa5a` |
| --- | --- | --- |
| Servers' CPU for a commit, µs | 2,517, 2,292, 2,280 | 2,364, 2,371, 2,293 |
| Commit p50, ms | 6.2, 5.9, 6.0 | 6.1, 5.9, 5.8 |
| Commit p99, ms | 17.2, 15.7, 15.9 | 15.0, 13.4, 13.4 |
| Reclaimed after the window, p99, ms | 687, 661, 687 | 706, 679, 681 |
| `space_s` | 5.2, 23.2, 5.1 | 40.2, 19.7, 5.5 |

The median CPU is 3% higher, which is inside the old range. The first old run shared its host with others, and without it the rise is about 3% too. The p99 was lower in all three runs, and we did not trace why.
`space_s` varies too much in both to compare, and its worst run is the new program's. The fixes were not timed one by one, and neither was a burst.
