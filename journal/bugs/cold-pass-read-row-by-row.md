# A pass over a cold index read its blocks one by one

[Reading ahead off the loop](../cold-data.md) had replaced the scans of dense passes. Each block cost two look-ups in RocksDB's cache, and up to two more on another thread. In a profile of a burst, that rehearsal was a ninth of the collector's Java samples.

A stretch of at least 32 blocks that lie close together is now read by scans, without asking RocksDB's cache first. The scans take their turns at the lane's threads in pieces of 16 blocks, as the look-ups did. One scan for a whole stretch would have passed that queue by.

`./winnow bench burst --dir DIR --import --size 2000000 --objects 100000 --rate 300 --connections 64 --cold`, with one node of each role, 4 partitions, 256 MiB and a 10 s window.
These are single runs with different seeds, under a profiler, on four cores of a crowded machine whose disk was shared.

| | all reclaimed; purged | collector's CPU for a dead object | commit p99 while reclaiming; purging | read by the collector's loops |
| --- | --- | --- | --- | --- |
| blocking reads on the loop | 55; 79 s | 26.1 µs | 28; 30 ms | 2,988 MiB |
| ahead, block by block | 25; 53 s | 34.7 µs | 51; 57 ms | 10 MiB |
| ahead, by scans | 21; 44 s | 29.4 µs | 48; 36 ms | 8 MiB |

**Wrong guess.** We expected blocking reads to be the fastest, as they had been on an overloaded machine. With a core to spare they were the slowest. So only the cost in CPU was reproduced, and the scans win back three fifths of it.

**Left.** A store's header pages, and the blocks that a verdict marks, are still fetched one by one.

`ColdStoriesTest` counts the seeks of a pass, and `OverlayTest` checks what the scans keep.
