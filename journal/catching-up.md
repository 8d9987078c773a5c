# Catching up after every collector was down

**Problem.** After 10 minutes at 4,000 commits/s, collectors have a minute for 2.4M commits and about 4M orphans. At a quarter of that rate, on a busy machine,
they had taken 86 s. On the quiet one, at `e4979a7`, five minutes' worth took 34 s, of which about 8 s was starting the JVMs. That left no room.

One profile, of `bench outage --rate 8000 --duration 90s` on a busy machine (720,000 commits; caught up in 68 s), showed two things that we had not expected.
We had expected the index's own writes to be the limit. They took about 14 µs a commit on each copy, but that is spread over every lane of every collector.

**One thread of a ledger member fed them all.** Old records are read from the archive and analysed where the stream is served, a stretch at a time. That took
27 CPU-seconds on the ledger members: a quarter reading, the rest splitting.

| option | why |
| --- | --- |
| Send whole records, and let each collector analyse them | Every collector would get the whole log. Not built |
| Read several stretches ahead | A stretch's start is known only when the one before it has been read, and a fast lane would leave the others' stretches behind. Not built |
| **Split each stretch on four threads** | Chosen (`2efbc6c`). Only the reading stays in sequence |

**The third copy fell behind the cut.** Four of one collector's partitions were told that the log was gone, waited for a peer to catch up, and then copied it, one at a
time, the last 41 s after the start. The log waits a minute for a node that is down, and is then cut below the second-best copy. With all three down, that gained about a second
of log and lost a copy. A copy that is within a minute of the second-best now holds the cut, however long it has been down (`9929b4d`).

The two changes were not timed apart, and they did not reach the target: the full ten minutes took 101 s at `6883484`, in one run.

**Where the time went.** One run of five minutes at `cbfb801`, on the quiet machine, with `status` read every 7 s, which costs it a little:

| seconds after the return | what happened | cores idle, of 32 |
| --- | --- | --- |
| 0 to 24 | 1.3M commits were analysed, about 55,000 a second. Next to nothing was reclaimed | 6 to 8 |
| 24 to 30 | 2M orphans were reclaimed | 15 |
| 30 to 45 | The reclaim lag fell to 10 s, and then under 2 | 20 or more |

That is no faster than the 34 s at `e4979a7`, and the time is about in proportion to the outage. Analysis takes most of the machine, which
three copies of the index share with the load; cores waited for the disk 2% of the time. Reclaiming cannot begin until it ends. The last 15 s were not
explained.

## A backlog that can be replayed

A run takes 13 minutes, which had kept us from profiling it. So we stopped a cluster that had a backlog of 2.5M commits and 4.5M orphans, and started a copy of its folder for each
trial, without load. Builds shared the machine, and the first trial also paid for the first touch of its memory, so the CPU seconds are firmer than the times. One trial each:

| code | analysed at | caught up at | collectors' CPU | of it, applying commits; finding rows for sweeps |
| --- | --- | --- | --- | --- |
| `27f60ba` | 51 s | 85 s | 630 s | 148 s; 79 s |
| the first three changes below | 39 s | 64 s | 508 s | 116 s; at least 27 s |
| and the fourth | 39 s | 62 s | 498 s | |

| finding | change |
| --- | --- |
| **The unexplained tail was ours.** The index's purge goes at an eighth of its pace for two minutes, to spare commits in a [burst](cheap-bursts.md). Here it did so for thousands of small sweeps, for 18 s, on an idle machine | Only a sweep that fills a batch is slowed (`13a1c7e`). The tail fell to 5 or 6 s |
| A page was encoded and written whenever another was touched, and a popular folder's row was decoded again for each commit | Changed rows stay decoded in the cache until a save or an eviction (`359da21`). We hoped for half, and got a fifth: the backlog touches several times as many pages as the cache holds |
| Six misses in a block made it scan all 128 pages. Sweeps over scattered documents did that all the time, for a few pages each | It takes six misses close together, or 32 (`359da21`) |
| The ledger's split seemed to limit the feed | Twice its lanes in threads, which is eight here (`15dbc8f`). **No gain was seen**; it was kept because it also gives small nodes fewer |

The real ten minutes, under load, then took 51 s: 30 to analyse, 15 to reclaim and 6 to purge. The price is commit p99 meanwhile, 96 ms where it had been 48.

**What is left.** Lanes finish up to 10 s apart, and the early ones' sweeps fail against the late ones and are tried again: over a quarter of all rows read. A document that was moved
several times is a candidate in several sweeps at once, and about 450 of them gave way and were split. A fifth of applying a commit is the seek for a shared asset's chunk of referrers. None of these was changed.
