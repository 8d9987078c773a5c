# What an object costs in a burst, and what commits pay

**Problem.** 50M objects were reclaimed in 54 s of the 60 allowed, and commit p99 meanwhile was 1.6 to 3.5 times that with reclaiming paused, where 1.25 was wanted.

## The cost of an object

We expected the large bitmaps to be the cost: in `Condemn` and `Execute`, and at the coordinator. In a profile of a 20M burst, all their handling took 1.4 CPU-seconds on the
ledger members and 1.5 on the stores, of several hundred. The collectors' time went to small things, done for each row.

| where | why | change (`7cea8d3`, `7df3a05`) |
| --- | --- | --- |
| Finding a row in its page | Each read skipped over the rows before it | The page in use stays open, with its rows' offsets |
| Removing or building a row | Each copied the whole page | Changes are merged in when the page is left |
| RocksDB lookups | One for each page | After six misses in a row in one block of ids, a scan reads all of it |
| Adding single ids to a `RoaringBitmap` | A partition has about one block in each container, so they are sorted arrays or runs: two searches and a copy for each id | Walks and witnesses use `IdBits`, a hash table of words, and convert once for the reply |
| Looking for claims | Every read went through every trail of the last 20 s | Trails that claim are kept apart |

Replacing `RoaringBitmap` everywhere, with plain words for each block, was considered and not built. By arithmetic, 50M ids scattered in runs over 14 billion would take 170 MB a set, against 20 to
110 MB, and a coordinator holds five. `IdBits` holds only one partition's share.

The page cache was 4,096 pages, which with wide rows could be 160 MB a partition. It is now 2 MiB.

| quiet machine, 50M with parent pointers at 4,000 commits/s, one run each | `2109709` | `e4979a7` |
| --- | --- | --- |
| all reclaimed | 54 s | 16.8 s |
| commit p99: paused, reclaiming, purging | 22, 36, 43 ms | 12.5, 20.4, 24.8 ms |

The first is from `bench fleet --gap 1` and the second from `bench burst`. The stores, the commit path and the benchmark's own probes also changed between them.

On 64 one-core machines with 200M objects, 50M were reclaimed in 41 s, with the ledger's leader killed meanwhile.

**Memory.** With three collectors that each planned for 1,433 MiB and held all of a 52M graph, the heap after a full collection was 36 to 40 MB at rest, at most 264 MB during a 50M burst,
and up to 810 MB, with allocation stalls, during the bootstrap. Their peak resident size was 2.3 GB, well above the plan; when, and in what, was not found out. A time limit ended that run before its check.

## Commit latency

Three times the speed left the ratio where it was: 1.6 while reclaiming, and 2.0 while purging. The pacer gives background work a share of time, so cheaper work ends sooner and presses just as hard.

On one machine it is competition for cores. Second by second, on a machine with other work, latency followed the idle cores: p50 was 10 ms with 8 idle, 20 with 4, and 45 with 1. In [a trial](burst-latency.md) on the quiet machine that ran one kind of
work at a time, p99 went from 12.1 ms to 17.8 with the index's purge alone, which took 4.7 more cores. On 28 one-core machines, a 10M burst left p99 at 0.9 to 1.1 times paused.

| tried | result | |
| --- | --- | --- |
| Charge the index's purge for its removals | It had been charged a turn for 8,192 rows, less than removing them takes, and nothing for saving and compacting them. Now a turn for 512. On a busy machine 50M rows then took over 100 s, and releases wait for that, so after two minutes it is a turn for 4,096 | kept (`0b06ced`) |
| Sweeps leave every other turn unused for their first 30 s | Built (`0b06ced`, the loser), and taken out before it was timed (`1b0b211`). On one-core machines 10M took 17.6 s with no harm to commits, and this could add 15 s there. In the same trial, all background work at a quarter of its pace still gave 19.0 ms, or 1.57 times | dropped |
| Lower the collectors' priority | `nice` does nothing between sessions: two spinning processes got 50% of a core each, and 25% and 75% with the same value in `/proc/PID/autogroup`. Switching the collectors between 0 and 15 there, every 3 s of a burst on a busy machine, gave a median p99 of 33 and 27 ms, from 20 seconds of each. Before the burst the difference was as large the other way | not adopted: weak evidence, and it could starve collectors on two cores |

**Where the limit is.** The comparison is with reclaiming paused, and on the quiet machine ordinary orphans alone raise p99 by about 1.25 times. That leaves a burst nothing, as long as all eleven nodes share
the same cores and one disk. The next gain would be a pacer that sees the gateways' latency: the ledger's, which it sees, must double before it yields.
