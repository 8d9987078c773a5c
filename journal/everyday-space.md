# How long everyday garbage waits

**Problem.** A region's deaths waited 2 to 15 s for their neighbours, and everyday orphans took 19 s to give their space back. The aim was 5 s; and for a Plone site, whose
garbage is nearly all old versions, 2 s and 0.05 live bytes moved for each byte freed.

The trials ran the real store code on the seeded disk. The input was the ids and sizes of 8,861 transactions of a Plone site, at 50 a second over 12 partitions:
2,158 MB of old versions. The wait is the dead bytes on disk, summed over time, for each byte that died. So it is a mean, and garbage that stays adds to it.

| | moved for each byte freed | punches | mean wait | left at the end |
| --- | --- | --- | --- | --- |
| Waits of 2 to 15 s | 0.15 | 8,000 | 3.6 s | 5 MB |
| **Waits of 0.25 to 2 s** | 0.32 | 16,000 | 1.8 s | 5 MB |
| and rewritten objects in segments of their own | 0.29 | 17,000 | 1.8 s | 5 MB |
| and three kinds of segment, by how long the last version lived | 0.29 | 20,000 | 1.8 s | 5 MB |
| and a byte worth 2 written, not 32, with a punch at 8 KiB | 0.15 | 20,000 | 2.6 s | 23 MB |
| and next to no moves | 0.005 | 109,000 | 5.7 s | 83 MB |
| and no page emptied if all on it is known to die within 2 s | 0.23 | 71,000 | 2.1 s | 5 MB |
| and no page emptied if anything on it is known to die within 5 s | 0.06 | 110,000 | 2.7 s | 5 MB |

Separate segments were imitated by one store for each kind. None of the last six rows was kept.

**The wrong guess** was that often-rewritten objects would die together in segments of their own. They hardly do better there. The likely reason is that one transaction's
versions are replaced by many different ones, and a body is a fifth of a page.

**0.05 is missed on purpose.** Knowing the coming deaths gets near it, but by trading moves for punches. With a punch at 24 KiB written, the last row costs the disk 2.8 GB, and
0.5 GB of zeros besides, against 1.1 GB for the row that was kept.

The short waits double the work on this stream. On skewed edits of 20,000 documents at 250 commits/s, the mean wait fell from 7.0 to 3.5 s, the bytes moved rose from 1.29 to 1.43 for each
byte freed, and the punches from 16,000 to 30,000.

## Fewer visits

With the short waits a visit began whenever any region was ripe, and each costs two saves. Commits felt that. `bench editorial` at 300 commits/s, on six
crowded cores of a shared machine, one run each while its load was falling:

| | 90% back | the commit call's p50; p99 | the stores' cores |
| --- | --- | --- | --- |
| Waits of 2 to 15 s | 10.8 s | 11; 47 ms | 0.7 |
| Waits of 0.25 to 2 s | 3.7 s | 15; 62 ms | 0.9 |
| **and a second between visits, while the cleaner keeps up** | 5.7 s | 11; 56 ms | 0.7 |

At 500 commits/s the second row's cores were overloaded in two runs of two, and those of the code before plans were not. The pause is kept, since commits come first. The tables above are without it.

## The disk's budget

Work that is not yet due spreads itself over 70% of the time that is left, within 60% of one thread. Work that is due may keep two calls at the disk, and gives way when commits slow down or the lane
falls behind. Late timers no longer count against it, since they show a lack of cores. The store's own fsync time was not used as the signal, because it follows the size of a save.
This change's own gain was not measured.
