# What a dead object costs, and what its index rows and headers add

## The problem

A dead object cost 33 to 39 µs of CPU against a floor of 1.7, and the collectors took 28. We blamed the index's blocks for passing through a log, a flush and a compaction.
Dead headers stayed for up to a week, so their cost was in no figure.

All runs here are single ones on four to eight cores of a machine with a load average of 40 to 90. The same code's CPU differed by a quarter between runs, so trust counts and large ratios.

## The profile

`bench burst --size 5000000 --rate 400` with a 45 s window, before these changes, sampled by async-profiler. The benchmark's own figure was 39.7 µs.

| µs for each dead object, in three copies | collectors | stores |
| --- | --- | --- |
| The judge's walk and its checks, roughly | 7 | |
| The witness; reading references to release them | 1.0; 1.0 | |
| Removing rows, on the lanes | 3.3 | |
| RocksDB's log, flushes and compactions, beyond the usual | 6, of which LZ4 takes 2.3 | |
| The plan's reading of headers | | 2.3 |
| Moves and punches | | 3.4 |

The rest is mostly compilers, garbage collection and applying the log. So **the purge was 10 of the 25 µs, and not nearly all.**

## Storing the blocks

A loop rewrote 26 MB of 3.7 KB values as the pass does: saves of 2 MB, and a compaction after each quarter.

| | bytes written for each new byte | ns of CPU for each |
| --- | --- | --- |
| As it was | 5.3 | 28, 29 |
| **LZ4 only in the last level** | 5.3 | 22 |
| No LZ4 | 5.3 | 13. A real index would be 11% larger |
| Ingesting the blocks as files | 4.6 | 29 |
| Blob files | 2.05 | 7.7 |
| On 89 MB, with LZ4 in the last level: the usual files; a quarter of their size; no automatic compactions | 4.5; 4.9; 4.3 | |

**Ingesting was our wrong guess.** Every other save spans all keys, so an ingested file is still rewritten on its way down, once in each level.

**Blob files won on CPU, and lost on space.** The trial set `enableBlobFiles`, `minBlobSize` 1,024 and `blobFileSize` 1 MiB in `Rocks`, for collectors. Both ran side by side, with 2M dead objects, two copies and no editors.

| | tables | blob files |
| --- | --- | --- |
| CPU in saves, flushes and compactions | 11.7 s | 3.5 s |
| The collectors' disks at the end | about 160 MB | about 590 MB |
| Their largest rise | 40 MB | 124 MB |
| Time to space | 2.3 s | 7.7 s |

RocksDB chooses blobs by size alone, so short-lived rows share files with blocks, and a file goes only when all of it has died. Its collector of blobs rewrites the oldest files, which are the cold blocks.
Blobs only during a pass would still strand about 8% of the index, by arithmetic, and Java cannot give them a cache. So up to 6 µs are left on the table.
A table of their own for the blocks would have neither fault. It needs saves that are atomic across two tables, and a new format.

A slice's purged rows now leave the trash together. `PackedRows.edit` fell from 7.8 to 5.5 s, and the whole removal stayed at 16.6 s in a more crowded run. **So no gain in the purge's total was shown.**

## Dead headers go within minutes

A pass now follows every purge. It takes a tenth of a lane, one partition at a time, and a large one compacts each quarter before it goes on. After four minutes it stops resting.
It first waits for up to a minute, while the index shrinks. Without that wait both rose at once in a 3M burst, and only 84% stayed back. The runs below are without it, and it was not timed.
Writes no longer drop the headers beside them, which took a look-up from every commit and a set of queued ids from the purge.

| the same 5M burst | before | after |
| --- | --- | --- |
| Still waiting at the end, by the status | 481 MB, or 40% | 0.9 MB, or 0.08% |
| The stores gave back, of 1,200 MB of bodies | 1,162 MB | over 1,400 MB |
| The stores' CPU for each dead object | 12.9 µs | 21.9 µs |
| No work was left after | 70 s, with the headers put off | 213 s |

**That is 9 µs which had been hidden.** Half of the pass's reading was seeks, so it and the plan now scan a whole block of ids at a time. That was not timed alone.
A compaction filter would do the work in one pass over the table, but RocksDB's Java interface cannot run one.

## Other shapes

One store, two collectors and no editors, with a window of 25 s. These sets are so small that compilers are much of their CPU.

| | ready | time to space | CPU for each |
| --- | --- | --- | --- |
| 2M aged | 15 s | 2.3 s | 39 µs |
| 100,000 real bodies | 4 s | 1.4 s | 262 µs |
| 500,000 hashed ids | 16 s | **17 s** | 96 µs |

Hashed ids are the worst gap, and are not mended. We think that the rows which list them take more than the margin of 10%, so that the goal waits for the headers, and those for the fold's pace.
Cold caches and a hub's dying referrers were [timed later](after-the-window.md#other-shapes).
