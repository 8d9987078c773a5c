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

[The last section](#the-comparison-for-050) has the comparison for 0.5.0. Before 0.1.0, five sets of alternating runs were made, each of three pairs, on a burst with parent pointers. The third, of `cbfb801` on a shared machine, had the bytes back 2.3 times sooner. The last, of `15ea7dc`, is in
[its own section](#the-last-comparison-for-010), with the command. `editorial` was not compared alternately.

| | baseline | `e721fb9`, 3M (median, worst) | baseline | `6883484`, 5M (each run) |
| --- | --- | --- | --- | --- |
| 90% of the bytes back, s | 28.2, 35.2 | 21.7, 22.1 | 52.0, 42.9, 35.1 | 30.8, 13.2, 10.4 |
| all reclaimed, s | 8.8, 16.6 | 2.4, 2.7 | 33.9, 24.6, 15.0 | 14.8, 4.3, 2.5 |
| purged, s | 15.0, 21.9 | 16.5, 21.2 | 38.8, 29.6, 22.0 | 37.4, 26.3, 21.1 |
| commit p99, reclaiming paused, ms | 41, 2,757 | 15, 109 | 14,271, 5,046, 40 | 6,484, 65, 17 |
| commit p99 while reclaiming, ms | 54, 1,796 | 24, 32 | 28,836, 6,890, 58 | 5,874, 87, 27 |

No set had a machine wholly to itself. In the second, the host's other tenants withheld about 12, 6 and 1 cores during the three
pairs, and neither version held 4,000 commits/s in the first. Its last pair is the quietest that we have: space came back 3.4
times as soon, and commit p99 was about half. So the 21 times in the third set says how much less the baseline can bear a
neighbour, and not what a quiet machine would show.

Purging did not gain in any set. The figure waits for the last of a burst's work, and a region now waits up to 15 s for more
dead to gather ([region-maps.md](region-maps.md)). That is the likely reason; it was not tested.

## On a faster machine

The comparison with `15ea7dc` had been made 90 minutes earlier too, on one virtual machine with nothing else running. That time, against `b71b9e9`, the same baseline reclaimed twice as fast:
the host must have been less busy, though it reported under 0.3 cores withheld both times.

| 5M burst, three alternating runs each | baseline | `b71b9e9` | gain at the median |
| --- | --- | --- | --- |
| 90% of the bytes back, s | 24.2, 24.0, 24.2 | 7.2, 7.7, 7.7 | 3.1× |
| all reclaimed, s | 5.7, 5.5, 5.7 | 1.3, 1.3, 1.2 | 4.3× |
| purged, s | 10.7, 10.0, 9.7 | 20.1, 19.8, 19.7 | 0.5× |
| commit p99 with reclaiming paused, ms | 25, 14, 177 | 7.2, 7.2, 7.2 | 3.5× |
| commit p99 while reclaiming, ms | 25, 132, 18 | 15, 19, 17 | 1.4× |
| ordinary orphans while purging, p99, s | 5.0, 2.5, 4.1 | 0.54, 0.55, 0.54 | 7.6× |

Time to space gains three times in both. The gains in latency depend on how near the baseline comes to filling the machine. Our purge is paced by the clock, so it gains nothing from a faster one.

## Later sets

The comparison was repeated after each late fix, three alternating runs each. From `c5b232b` on, "purged" waits for the slowest copy. The manual has the set of `190ad06`.

| baseline, then ours | 90% of the bytes back, s | all reclaimed, s | purged, s |
| --- | --- | --- | --- |
| `15ea7dc` | 33.8, 32.9, 32.5; 10.9, 11.5, 9.9 | 12.2, 12.5, 11.7; 2.4, 2.6, 2.2 | 20.1, 18.7, 18.2; 21.0, 21.2, 21.1 |
| `826b1ea`; the host withheld 1.5 cores in three of the runs | 30.9, 32.0, 39.8; 12.0, 10.5, 16.3 | 11.8, 10.8, 12.9; 2.7, 2.1, 3.8 | 17.5, 17.8, 26.0; 21.5, 22.0, 22.6 |
| `c5b232b` | 33.9, 34.4, 33.7; 12.5, 10.0, 10.5 | 12.5, 12.0, 11.0; 2.6, 2.1, 2.4 | 19.9, 20.6, 18.7; 24.4, 23.2, 24.1 |
| `0feb47d` | 33.5, 32.9, 37.0; 13.5, 11.0, 11.4 | 13.0, 12.0, 9.9; 2.5, 2.7, 2.2 | 18.5, 19.2, 24.2; 22.0, 23.8, 23.1 |

## The last comparison for 0.1.0

The baseline, `95146a0`, and `190ad06` ran alternately, three times each, with nothing else on the machine. The baseline's
generator was given today's JVM flags in `WINNOW_JAVA_OPTS`. Cells list the runs in order. The host withheld 1.9 cores during our second, and 1.4 during the baseline's third.

```sh
./winnow bench burst --size 5000000 --parents --objects 200000 --window 3s --warm-up 20s --duration 8s --no-audit
```

| 5M burst with parent pointers | baseline | `190ad06` | gain at the median |
| --- | --- | --- | --- |
| **90% of the bytes back, s** | 32.0, 35.2, 33.3 | 12.5, 36.1, 12.6 | 2.7× |
| all reclaimed, s | 13.1, 10.6, 14.7 | 2.7, 5.5, 2.5 | 4.8× |
| purged, s | 19.5, 20.9, 19.5 | 23.6, 48.1, 26.9 | **0.7×** |
| commit p99 with reclaiming paused, ms | 78, 281, 226 | 21, 27, 19 | 11× |
| commit p99 while reclaiming, ms | 456, 108, 614 | 35, 46, 26 | 13× |
| ordinary orphans while purging, p99, s | 17.4, 13.1, 20.0 | 0.55, 0.62, 0.56 | 31× |

Purging is slower because it gives way to commits. The baseline's figure is also that of its fastest copies, and ours that of the slowest. The latency gains are larger than the code alone earns, since the
baseline nearly filled the machine. In [a faster hour](#on-a-faster-machine) they were 3.5×, 1.4× and 7.6×.

## The comparison for 0.5.0

`95146a0` and `ade5d477` ran alternately, three times each, on 32 AMD EPYC cores that ran nothing else. Each run had a new cluster, and passed its check.

```sh
./winnow up --dir DIR --grace 60s
./winnow sweep limit 7500000 --dir DIR
./winnow bench burst --dir DIR --size 5000000 --parents --objects 200000 --warm-up 20s --duration 10s --patience 100s --no-audit OPTIONS
```

OPTIONS are `--gap 10` for the baseline, whose generator again had today's JVM flags, and `--layout young --live 0.33 --no-import` for ours.

**This is an easier burst than [the main job's](../docs/performance.md).** The baseline has no import and no aged layout. So both load through commits, and a branch lies in a few neighbouring blocks of ids, with one live object for three dead. The main job scatters each dead object among three live ones.
The baseline could have had three live ones too, with `--gap 90`. We guessed that it would load them too slowly for the time that we had, but it loaded 6.7M objects in 12 s.

The two benchmarks also measure space differently. The baseline's follows the dead bodies' pages, and ours counts all disk use, so growth elsewhere counts against it. So one outside loop ran `du` over the cluster's folder in both, with 0.5 s between samples, until about 105 s after the window. Its goal is 1,081 MB, which is 90% of the dead bodies' three copies.
Times count from the window's end, and cells list the runs in order.

| 5M burst, young layout | baseline | `ade5d477` | gain at the median |
| --- | --- | --- | --- |
| **`du` stays 1,081 MB below its level at the detach, s** | 66.2, 52.5, 54.3 | 1.0, 1.0, 3.8 | 54× |
| It first gets there, s | 66.2, 52.5, 54.3 | 1.0, 1.0, 1.2 | 54× |
| It is that far below its level at the window's end, s | 45.0, 35.6, 36.9 | 1.0, 1.0, 0.7 | 37× |
| Each benchmark's own time to space, s | 44.9, 38.4, 39.6 | 0.9, 0.9, 3.8 | not the same measure |
| All reclaimed, s | 20.1, 13.2, 13.8 | 0.38, 0.34, 0.43 | 37× |
| Purged, s | 30.7, 27.7, 28.1 | 16.4, 16.0, 16.3 | 1.7× |
| Commit p99 with reclaiming paused, ms | 85, 61, 28 | 11.6, 11.0, 10.9 | 5.6× |
| `du` at the detach, MB | 3,248, 3,256, 3,261 | 4,337, 4,290, 4,237 | **0.76×** |
| Its peak, MB | 4,383, 4,280, 4,285 | 4,914, 4,978, 4,921 | **0.87×** |
| Its last sample, MB | 1,055, 1,030, 1,049 | 1,975, 1,698, 1,790 | **0.59×** |
| The whole run: time, s | 264, 228, 230 | 285, 283, 286 | |
| CPU, s | 4,117, 3,690, 3,737 | 3,858, 3,601, 3,648 | |
| Time that the cores waited for the host, s | 827, 3, 4 | 247, 8, 9 | |
| Seed | not kept | 61931012, 1326319753, 1871590007 | |

**Ours uses more disk throughout,** and we did not find out where. A higher level at the detach makes the goal easier: the baseline grew by about 800 MB during the window, and had to give that back too, while ours stayed level. The third row leaves that growth out.
Ours does most of its work inside the window, which these times do not show. The outside loop's times are good to about half a second, so the gains that divide by 1.0 s are rough.
On the main job's own graph, the space that stays [took 6.9 s](measured-after-0.4.0.md).
