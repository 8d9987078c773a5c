# Index rows are stored in blocks of present ids

**Problem.** [Pages of 32 consecutive ids](index-pages.md) assume that objects which live and die together have neighbouring ids. With
random 61-bit ids every row had a key of its own, and took 45 bytes. A lone change wrote a whole page.

**Design.** A block holds up to 256 rows, however far apart. Rows are packed in groups of 16 and read in place, with a position that makes
ascending reads cheap. A row's body does not depend on its neighbours, so blocks are merged by copying bytes. Changes go into a delta, which is
folded in once it comes to an eighth of the block. Every block's bound is in memory, 8 bytes for 256 rows, so a block is found by a lookup and not by a seek.

**Measured** with one thread on a real RocksDB: 3M rows of a tree with parent pointers, a quarter of them dead, 8 MiB of RocksDB's cache and a warm
page cache. Times are µs of the whole process's CPU for each row asked for. They are single runs on a shared machine whose load average was
about 60 on 32 cores; three runs of the aged purge in blocks of 256 gave 1.5 to 2.3.

| | bytes a row | ascending read of the dead | cold read | cold update; bytes written | purge, and its compaction |
| --- | --- | --- | --- | --- | --- |
| young, pages | 5.5 | 0.17 | 9.0 | 26; 420 | 0.19 + 0.48 |
| young, 256 | 5.1 | 0.14 | 11.7 | 26; 86 | 0.33 + 0.16 |
| aged, pages | 14.7 | 0.82 | 11.5 | 43; 766 | 1.58 + 0.95 |
| aged, 128 | 14.6 | 0.74 | 17.9 | 30; 95 | 2.48 + 0.59 |
| aged, **256** | 14.5 | 0.78 | 17.6 | 33; 141 | 2.30 + 0.50 |
| aged, 512 | 14.3 | 0.33 | 22.0 | 35; 228 | 1.91 + 0.50 |
| shuffled, pages | 14.7 | 0.56 | 14.1 | 42; 765 | 1.79 + 0.81 |
| shuffled, 256 | 14.5 | 0.43 | 16.0 | 31; 141 | 2.17 + 0.67 |
| 61-bit, pages | 44.8 | 4.88 | 16.1 | 29; 91 | 16.72 + 3.12 |
| 61-bit, 256 | 32.4 | 0.60 | 18.4 | 35; 243 | 3.72 + 1.52 |

256 was chosen because its blocks are about as large as those that RocksDB reads anyway, and survivors of a burst are read one at a time.

**Wrong guess: blocks did not make an aged purge cheaper.** With a quarter of the rows dead, either format reads, writes and compacts every byte of the
partition, and that is the cost, not the number of keys. Blocks win on sparse ids, fourfold in a purge and eightfold in ascending reads, and on what
an ordinary change writes. A cold read pays for a second lookup, of the delta. On a disk that is a second read for every block that has one.

**Not built.**

| idea | why not |
| --- | --- |
| Purge without decoding each row | The history that `explain` reads needs each row's lead and last drop. Removing rows was 3% of a collector's profile in an aged burst |
| Leave dead rows under their marks until half a block is dead | A burst of a quarter would then return none of the index's space |
| Keep a delta next to its base, for one read | Compaction would rewrite cold bases along with hot deltas |

**What a burst costs instead** is its survivors. One dead object in ten refers to a live one, which takes a cold update on three copies and a walk
toward the root. [Hints](build-hints.md) cut the walks. Not queueing a survivor that has other referrers is unsound, since those may be a
cycle that only the dead object reached.

**Wide rows.** Each edit of a wide row opened an iterator to find its chunk. The editor now remembers, for 4,096 chunks, the lowest id that each is known
to cover, and fetches a known chunk by its key. Loading all of a row's bounds was the other way, but a hub's first edit would then read the whole hub.
The gain in CPU was not measured; a test counts the iterators.

**Upgrade.** A table of pages is converted before its copy opens, in writes that each replace the lowest pages left. An online rebuild would have
needed no code, but it starts every orphan's window again and forgets what `explain` knows.
