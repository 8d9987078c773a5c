# Move bytes, not objects

## The problem

[The first design](segments-and-rewriter.md) punched every dead page, and moved the bodies beside it by rewriting their headers.
It missed three targets, and we had a different excuse for each.

| what we saw | what we said | what it was |
| --- | --- | --- |
| At the highest commit rate the purge lag grew without end | The disk is too slow | A punch for every fourth commit on each store. Their number follows the commit rate, so waiting does not help |
| With a 10-minute window, 74% of a cohort's bytes were back at 60 s | The machine was busy | Old versions could not be moved, because they "go soon". The seeded disk, which has no noise, gives 72% |
| Sparse deaths among small bodies returned 46% | They are not worth it | Whole bodies had to move, so emptying one page tore its two neighbours |

All three come from one choice: a header held its body's place in the file. A move had to find the owner, look up its header,
and write a page of 16 headers again, so it cost by the object and was rationed.

## What the disk charges

ext4 without a journal, mounted with `discard`, on a virtual disk, while the machine was busy. A small C program, one run.

| call | ms | p99 of another thread's 6 KB fsyncs meanwhile; 3.2 and 4.6 ms with no other calls |
| --- | --- | --- |
| punch 4 KiB | 0.31 | 4.2 |
| punch 64 KiB | 0.44 | 3.3 |
| punch 1 MiB | 1.1 | 3.2 |
| write and fsync 1 MiB | 11 | 6.0 |
| write and fsync 16 MiB | 83 | 7.7 |
| delete a file with 2,000 holes | 516 | |

A punch costs by the extent, as much as writing some tens of KiB. The last row ended one plan: leaving a riddled segment to be
deleted whole saves nothing, since every remaining extent is discarded alone.

## Options

| option | outcome |
| --- | --- |
| Keep moving by header; make old versions movable and bridge gaps | Not built. Fewer punches means more moves, and look-ups were already two fifths of a lane's time |
| Place bodies by expected lifetime | Not built. Nothing in a commit says when it will be detached, and the target is for cold garbage too |
| Rewrite a region whole into a second slot, with one offset for it | Not built. A document that dies in a cold region would cost a mebibyte of writes |
| Forward moved ranges to the end of the log | Not built. The place that they move to needs owners again, and chains grow |
| **A map for each mebibyte, over pages that only that region uses** | Built (`05fc3b2`) |

An address is now for life. Each region has a row of pieces, and twice its size of sparse file. Since no other region uses those
pages, the row alone says which are free: there is no allocator, no row of owners, and no state that two regions share. A move
copies bytes into free pages and replaces one row. It is the same for current bodies, old versions and half a body. A death is
an append to a backlog, with no look-up.

One plan, `Repack`, replaces the puncher and the rewriter. It prices a punch and a returned byte in bytes written, and picks the most
profitable runs of pages. Punching alone and rewriting the whole region are its two extremes. A region waits longer, the more a
visit would cost for each byte. So under more load each visit finds more dead, and the work for each commit *falls*.

## Results

The real store code on the seeded disk. A model of the editorial load on one partition of 125,000 objects, Zipf-skewed, one seed;
250 commits/s is a sixteenth of 4,000. The cohort is one document in fifty. The old code is `2109709`.

| | punches a commit | bytes moved a commit | 90% of the cohort back |
| --- | --- | --- | --- |
| 250/s, old | 0.31 | 1,655 | 16 s |
| 250/s, new | 0.09 | 3,858 | 15 s |
| 1,250/s, old | 0.22 | 942 | 15 s |
| 1,250/s, new | 0.03 | 2,249 | 13 s |
| 60/s on 31,000 objects with a 10-minute window, old | 0.15 | 279 | 72% at 60 s |
| the same, new | 0.08 | 3,233 | 18 s |

On real processes and a quiet machine, one run each. Other parts changed between these commits too.

| | old | new, `e4979a7` |
| --- | --- | --- |
| `editorial --rate 20000`: commits/s held | 18,738 at `0ff42d9` | 19,706 |
| 90% of the cohort back | not in the 45 s that were watched | 18 s |
| the stores' cores | 6.9 | 5.9 |
| a 50M burst with parent pointers: 90% back, after all were reclaimed | 116 s at `2109709` | 52 s |

Those runs at 20,000/s were too short to show the disk use level off. On a machine with five runnable threads for each core, the old
code's purge lag passed 80 s and was still rising; at three and a half, the new code's stayed between 27 and 41 s.

Cold data: 64,000 objects, of which runs of 10 to 50 die; mean of three seeds. Each cell is the share of the dead bytes back after
60 s, the bytes written for each dead byte, and the punches. The draws differ from the first design's table, so its code ran again.

| bodies, order, dead | old | new |
| --- | --- | --- |
| real mix, id order, 2% | 98.8%, 0.04, 85 | 97.9%, 0.02, 47 |
| real mix, interleaved, 2% | 90.1%, 0.19, 401 | 94.1%, 0.37, 393 |
| real mix, interleaved, 25% | 94.5%, 0.25, 3,557 | 99.1%, 0.60, 1,382 |
| 500 B, id order, 2% | 96.3%, 0.23, 81 | 92.7%, 0.22, 42 |
| 500 B, interleaved, 2% | 54.5%, 2.75, 417 | 89.9%, 7.45, 323 |
| 500 B, interleaved, 25% | 95.9%, 2.26, 814 | 99.1%, 2.98, 31 |

**Where the limit is.** A region keeps half a page on average, which is 0.2% of it, and so a tenth of 2% dead. That is the 89.9%, and
why two rows got worse. A higher price for a byte changes nothing there; regions of 2 MiB should, at twice the row for each read.

## The prices

| worth of a byte, punch in KiB, longest wait | punches, bytes moved, cohort at 250/s | the same at 1,250/s | sparse small bodies back |
| --- | --- | --- | --- |
| 32, 24, 10 s | 0.131, 4,373, 14 s | 0.041, 2,566, 13 s | |
| **32, 24, 15 s** | 0.094, 3,858, 15 s | 0.028, 2,249, 13 s | 89.9% |
| 32, 24, 20 s | 0.094, 4,020, 13 s | 0.022, 2,055, 21 s | 89.9% |
| 32, 24, 30 s | 0.068, 3,743, 29 s | 0.017, 1,816, 22 s | |
| 16, 24, 15 s | 0.066, 3,386, 16 s | 0.024, 2,063, 11 s | 43.7% |
| 32, 64, 15 s | 0.046, 4,794, 17 s | 0.014, 2,616, 12 s | |

A worth of 16 is as good under load and a little cheaper, but gives up sparse garbage.

## What it costs

- More than twice the bytes moved under load, and ten times with a long window, where the old design simply left the garbage.
- One more row for each read, 8 bytes for each run of live bodies. With cold caches that is one more disk read. Not measured.
- An empty row for each mebibyte that was ever written and is all dead. It makes a repeated death harmless, and is far smaller than
  the record of reclaimed ids.
- Pages are used again, so the order of steps matters more. `Visit` states it.
- It fooled the benchmark. A page that was punched and filled again between two looks counted as the cohort's, which gave 52 s where
  the next run, with that fixed (`60da919`), gave 19 s.

## What the crash tests can see

With one rule removed at a time, of `RandomHistoryTest`'s 24 seeds: punching before the map is saved fails 24; no fsync of moved
bytes, 24; moving into pages in use, 24; no search for a cut-short visit's leavings, 23; no fsync after a punch, 2. Punching under a
read, moving the page that is still being filled, and moving for a death that is not saved pass them all, so each has a story in
`SpaceTest`.
