# Index rows are stored in pages of 32 ids

Pages have since given way to [blocks of present ids](index-blocks.md).

**Problem.** A 50M burst reads each row twice to reclaim it, once to release it, and removes it from three copies. An
ordinary commit changes a few rows at random. The first wants few large values; the second, small ones.

**Trials before the build** (20M objects, per CPU-second): a row for each edge took 59 bytes an object and deleted 46k;
a row for each object, 24 bytes, 57k updates and 190k traced; a row for each 32 ids, 20 bytes, 33k updates while writing
50 times more, and about 500k traced. That ruled out edges and left a real trade-off, so both others were built.

**Compared** on the default cluster, three collectors together, one run each. The 32-core machine was shared and its load
average was 85 or more, so the times are rough; CPU seconds and bytes are the firmer figures.

| | a value for each object (e102c24, the loser) | pages of 32 (2f93cf6) |
| --- | --- | --- |
| `bench burst --size 4000000 --parents --rate 0`: all reclaimed | 15.2 s | 5.1 s |
| the same: purged | 20.5 s | 10.3 s |
| the same: CPU from the detach until purged | 109 s | 47 s |
| `bench editorial --objects 1000000 --rate 1000`, 22 s: CPU | 52 s | 38 s |
| the same: bytes written to disk | 172 MB | 164 MB |
| the same: collectors' folders once loaded, three copies | 84 MB | 47 MB |

Pages were chosen. A page is a base TID and 32 length-prefixed rows, so one row is read or replaced without decoding the
others, and `used` takes two or three bytes in place of eight.

**Wrong guess.** Pages were expected to lose on the editorial load, as in the trial. At 1,000 commits/s they did not. A
document's rows are neighbours, so creating or purging one touches a page or two, and a page that changes several times
between saves is written once. Uniformly random edits of a much larger graph would favour single rows; that was not measured.

**Wide rows.** Trials suggested a bitmap for each fixed range of ids. That suits one dense hub, but a shared asset with a
hundred scattered referrers would pay a key for each. Chunks are cut by count (256) and keyed by their upper bound, so one
seek finds the chunk for an id. New references gather in the row and move out 65 at a time, so most links to a hub touch no chunk.

**What was left.** In a profile of a 15M burst, a fifth of the collectors' CPU was RocksDB lookups of pages (about 5 µs each),
and a tenth was skipping to a row inside its page. Both are dealt with in [cheap-bursts.md](cheap-bursts.md), and the cost of
writing a page for each change in [catching-up.md](catching-up.md#a-backlog-that-can-be-replayed).
