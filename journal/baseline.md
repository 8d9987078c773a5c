# The baseline

Commit `95146a0` is the first that does the whole job on a replicated cluster and runs `bench editorial` and `bench burst`.
Nothing in it has been tuned. Later commits are timed against it, alternately, with the same command lines.

## First figures

One run each, on a 32-core machine that was **shared** with builds and simulations: its load average was 67 to 99 throughout,
and the two bursts ran at the same time. The runs are also shorter and smaller than the method asks. They show that the job
is done and checked; the latencies mostly show the queue for a core.

```sh
./winnow bench editorial --window 10s --warm-up 15s --duration 30s
./winnow bench burst [--parents] --objects 100000 --rate 1000 --window 5s --warm-up 5s --duration 5s
```

| editorial, 2M objects | |
| --- | --- |
| rate held | 4,013 commits/s |
| latency from when due, with the read | p50 877 ms, p99 2,910 ms |
| the commit call alone | p50 64 ms, p99 369 ms |
| orphans reclaimed after the window | p50 0.64 s, p99 1.49 s |
| 90% of their bytes back | 16.2 s |
| index rows read for each object reclaimed | 2.89 |
| cores busy | collectors 3.8, gateways 3.2, ledger 2.5, stores 4.7 |
| largest node's resident memory | collector 3.1 GB, gateway 6.2 GB, ledger 6.2 GB, store 5.7 GB |

| burst of 1M objects | tree | parent pointers |
| --- | --- | --- |
| all reclaimed after the window | 5.9 s | 7.8 s |
| purged | 11.9 s | 13.0 s |
| 90% of the bytes back | 22.3 s | 24.9 s |
| ordinary orphans meanwhile, p99 | 6.2 s | 7.8 s |
| index rows read for each object reclaimed | 2.25 | 2.05 |

Every run passed its check against the model, and its audit.

## Timed against it

`e721fb9` and the baseline ran a 3M burst alternately, three times each, on a machine that ran nothing else; the table is
in [performance.md](../docs/performance.md). Reclaiming is 3.6 times as fast, and time to space fell from 28 s to 22 s.
Purging did not gain. `editorial` was not compared alternately. On that machine the baseline's p99 with reclaiming paused
was 34 and 41 ms in two of its three runs, so the seconds above were indeed the shared machine's.
