# What the fixes since 0.3.0 cost

The job is an aged burst of 5 million objects under 4,000 commits a second, with a window of 60 s and a sweep limit that can bind:

```sh
./winnow up --dir DIR --grace 60s
./winnow sweep limit 7500000 --dir DIR
./winnow bench burst --dir DIR --import --size 5000000 --objects 200000 --warm-up 20s --duration 10s --no-audit
```

It ran on an otherwise idle machine with 32 cores, on 0.3.0 and `057c1b2d` in turn, three times each. Every run is here, and each ended with `check=passed`.

| figure | 0.3.0 (`e2d49607`) | `057c1b2d` |
| --- | --- | --- |
| `space_stays_s` | 4.9, 7.9, 5.5 | 2.9, 8.8, 5.2 |
| `purged_s` | 17.8, 17.5, 17.7 | 16.5, 17.4, 17.2 |
| `all_done_s` | 25.3, 21.1, 25.3 | 27.7, 29.6, 25.2 |
| `cpu_us` | 35, 52, 36 | 43, 39, 37 |
| `cpu_gross_us` | 264, 267, 276 | 273, 289, 282 |
| `p99_whole_x` | 1.47, 2.11, 1.51 | 1.87, 1.94, 1.43 |
| `commit_max_ms` | 75, 138, 85 | 68, 72, 65 |

Every pair of ranges overlaps, so three runs show no cost. The medians that rose most are `cpu_us` and `cpu_gross_us` by 6%, `all_done_s` by 9%, and `p99_whole_x` by 24%.
