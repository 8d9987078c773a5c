# Let most dead headers wait

## The problem

After a burst the stores grew again, just when their space was being measured, and slow ones fell behind the log. A profile of one store showed why.
The run was `bench burst --size 2000000 --rate 0 --window 45s`, on seven cores of a shared machine, sampled by async-profiler.

| µs for each dead object, one copy | measured | the least, estimated |
| --- | --- | --- |
| The plan: reading the pages of headers | 0.9 | 0.2 |
| Moving 320 bytes, with their fsyncs | 0.9 | 0.3 |
| Maps, before and after the Execute | 0.3 | 0.05 |
| The purge: reading the pages again, rewriting and saving them | 2.2 | 0 while space is awaited |
| RocksDB's flushes and compactions; the last fell outside the sample | 0.8 | |
| JIT, which does not grow with the burst | 2.5 | |

The segments gave back 99% of the dead bytes within two seconds. But a quarter of the ids die in runs of six, so the purge wrote over half of the pages again.
The table went from 135 to 172 MB before it was compacted. That is a quarter of the 160 MB that had just come back.

## Options

| option | outcome |
| --- | --- |
| A compaction filter that drops reclaimed headers | Not built. RocksDB's Java interface cannot run one that is written in Java |
| Rewrite at once the pages that are half dead, and the others later | Built (`9b8fe3b`). The table peaked at 143 MB. The purge's CPU did not fall: 3.6 s against 3.7, on cores that a build shared |
| **Delete at once the pages without a survivor, and rewrite the others later** | Built (`66579e2`), with scans only where a third of the pages are wanted. The table never rose by more than 3 MB. In the 28 s after the Execute the purge took 0.9 s, and the whole store 5.1 s against 8.3 |
| Never rewrite them | Not built. Nothing would bound the waste, and the counters would no longer be exact |

**The wrong guess** was that writing was the purge's cost. Reading was three quarters of it, and reading ahead fetched every page although few were wanted.

The later rewriting is deferred, not saved. It costs what it did, at half a percent of a lane for each partition, and `cpu_us` no longer sees most of it.
Only ids whose bodies a plan has erased may wait. That knowledge is in memory, so after a restart the purge is the old one. Three copies of the plan and the
moves are already over 6 µs, so the target of 4 µs for all stages is missed in the stores alone.

Pages are now parsed into primitive arrays, and a header is made only when asked for. That took the plan's decoding from 0.65 to 0.50 s.

## Smaller maps

A region's map took 8 bytes a piece, and a prepared region has two pieces for each dead run of 480 bytes. With the new map in the write-ahead log and in a table beside the old one, that is
6.7% of the dead bytes, out of a margin of 10%. A piece is now its length, with flags for the usual places: two to five bytes. These figures are by arithmetic. The price is that a read
decodes the map.

## Real bodies: set aside everything

Runs of 256 KiB used to stay in place, because punching them reached 1 GB/s in a loop. In a store they were 40% of the real mix and took most of the time. The likely reason is their ragged edges, which
were moved or zeroed after the Execute, with fsyncs. `bench burst --size 200000 --graph-bodies real --rate 0 --window 60s`, 2,660 MB dead on one disk, one run each on a shared machine:

| what stays in place | set aside by one store | time to space | CPU in the window, for each object |
| --- | --- | --- | --- |
| runs of 256 KiB | 534 MB | 5.5 s | 172 µs |
| **whole regions only** | 889 MB | **2.0 s** | 185 µs |

That is 1.2 GB/s, against 3.0 for [deleting files in a loop](planning-space.md#the-roofline).
