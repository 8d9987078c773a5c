# Reading cold data off the loop

## The problem

Rows and small bodies were read on the loop that needed them. With the files evicted, one reader of 10,000 ids a second took the others' commit p99 to 19 times the warm one.
`/proc/PID/task/*/io` showed the loops' own threads reading hundreds of mebibytes. The figures with and without the change are [below](#before-and-after).

## Options

| option | verdict |
| --- | --- |
| Park the fiber inside any `get` that misses | Not built. An answer's headers, and a record's changes, are each one step of the loop. Every read would become a point at which state changes |
| Each caller lists its keys | Not built. A header names its old version, wide row and region, so each list would repeat the reader's logic |
| Rehearse the real look-ups against memory, fetch what they miss, repeat | Chosen. The work itself is untouched, so a wrong rehearsal costs only time |
| Hand over every read that passes RocksDB's cache | Not built. A read from the page cache takes about 5 µs, less than waking a thread. So the tables have a score, fed by reads that were slow and that `getrusage` shows to have reached the device |
| The same score for bodies | Not needed: `RWF_NOWAIT` gives the exact answer for each read |

The one new way to be wrong is a fetched row that has changed meanwhile. It enters the cache only if no layer has its key, and no save has ended since the fetch began.

## The warm path

Thread CPU for one warm read, the best of eight rounds, in two runs each: a body took 0.86 and 1.11 µs before, and 1.17 and 0.88 after; a row 4.6 and 6.1 µs before, and 6.0 and 4.6 after.
No difference shows above that noise. In the warm phases on real processes, no row was read ahead.

## What failed

The simulator's disk counts the misses on loops. Printing their stacks found these:

- The cache of header pages scanned for neighbours that nobody had fetched. It now scans only if the wanted row was not read ahead.
- A decoded page made a rehearsal pass, and was pushed out before the real look-up: 227 misses in one read of 4,000 ids. The rehearsal now touches the row.
- A verdict marks the rows of its earlier pieces, which it does not name: 832 misses.

**Not asking RocksDB's cache once a batch had missed eight times** was meant to save an exception for each miss. The collector's CPU for a dead object stayed at 41 µs, and the rows that it handed over rose from 0.68M to 1.55M. It was taken out.
The second cold run in the manual had it.

## What is left

A cold burst costs two fifths more CPU than it did with blocking reads, and took longer. We suppose two causes, and have tested neither: dense passes fetch row by row where they used to scan 64 blocks,
and a walk that steps into a neighbouring block waits for that block alone. Dense stretches have [since been fetched by scans](bugs/cold-pass-read-row-by-row.md).

The index's cache of open blocks stays at 2 MiB a copy. A miss there is two look-ups in the cache of rows, which is now a tenth of the heap, and behind that RocksDB has a quarter of the node's memory.

## Before and after

These are single runs on seven shared cores of an overloaded machine, with 256 MiB a node. Bytes and CPU say more than the times.

12M objects on three stores, 200 commits a second, and one reader of 10,000 random ids a second:

| | p99 of a read and its commit, warm | cold, two phases of 15 s | read by the stores' loops in each |
| --- | --- | --- | --- |
| without reading ahead | 271 ms | 2,506 and 1,101 ms | 844 and 614 MiB |
| with it | 311 ms | 672 and 250 ms | 14 and 13 MiB |

`./winnow bench burst --dir DIR --import --size 2000000 --objects 100000 --rate 300 --connections 64 --cold`, on one node of each role, with a 10 s window:

| | all reclaimed | CPU for a dead object: collector; store | read by the collector's loops | editorial load afterwards: p50; p99 |
| --- | --- | --- | --- | --- |
| warm | 49 s | 24; 5.4 µs | 0 | 17; 125 ms |
| cold, without reading ahead | 46 s | 29; 5.1 µs | 2,494 MiB | 6.6; 28 ms |
| cold, two runs | 72 and 103 s | 41; 7.4 to 8.9 µs | 99 and 31 MiB | 6.3 to 7.3; 24 to 44 ms |

So with a fast disk and no spare core, **reading ahead makes a cold burst slower**. Commit p99 during it was also worse: 116 and 198 ms against 44.
