# Reclaimed ids as runs

## The problem

Every copy kept a row of up to 512 bytes for each block of 4,096 ids that had a reclaimed one. That is about 6 GB a node after five years of production, however little is alive.
A hashed id had such a row to itself, and a tick folded only 256 of them.

## Options

Only the last was built.

| option | outcome |
| --- | --- |
| An empty row for a whole block | It is still a row for each block, and does nothing for hashed ids |
| No record: an id below the counter that has no header is reclaimed | It cannot tell a reclaimed id from one that was handed out and is not yet used |
| Only runs | A block that is half dead at random has 1,000 runs, four times its bitmap |
| Runs and bitmaps under one kind of key | A block that stops being a bitmap must find the row before it, and tables scan only forward |
| **Rows of runs that divide all ids between them, beside the old bitmaps** | Old rows need no conversion. A block changes its form whenever it crosses 128 runs |

A partition has only scattered blocks, so plain runs would never join. A run of whole blocks therefore skips other partitions' blocks, and each row has the number of partitions.

Copies may cut their rows differently. Catching up therefore finds what it missed by the ids in a peer's row, and no longer by that row's earlier value.

## What it gave

| case | before, by the format | now, in `ReclaimedIdsTest` and `ReclaimedSetTest` |
| --- | --- | --- |
| 11.7M ids of one partition, in whole blocks that die in any order | 1.5 MB | under 30 bytes |
| 20,000 hashed ids | 20,000 rows, of 265 bytes on average before compression | under 200 rows, and under 8 bytes an id |
| A restore's heap for 41 billion ids in whole blocks | 10 GB | under 4 MB |

Backups and exports still have one run for each whole block, and a restore still logs each million ids as a sweep. The ledger keeps only recent ids.
A bitmap that an earlier release wrote stays until its block changes, so one that was full by then stays for good.

## Time to space

`bench burst --size 500000 --rate 0`, with 80-byte bodies and 120 MB of them in all copies. All nodes ran on eight shared cores, with a load average near 90. Each figure is one run.

| ids | space back | why |
| --- | --- | --- |
| Aged | 1.4 s; to stay, 5.0 s | |
| Shuffled | not in 60 s | The stores fell by 106 MB in 2 s, and the goal is 108. We take the rest for maps and lists of ids, at two bytes a run |
| Shuffled, once a set gives a finely mixed block as a bitmap | 2.2 s, to stay | 109 MB, so the margin is 1% |
| Hashed | 11.9 s, to stay | The bodies go within 3 s. Deleting a header for each then takes room until the table is compacted |

Hashed ids miss the target of twice the aged time. An id takes about 8 bytes in the open set and 7 as reclaimed, which is more than a tenth of such a body.
So the goal needs their headers' space too, and that needs a compaction. With bodies of a few hundred bytes it should not; that was not run.
