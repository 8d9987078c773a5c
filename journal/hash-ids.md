# Hashes as ids, and a real history

## Random 61-bit ids

`bench burst --layout sparse`, 3M dead among 3M live, at 100 commits/s on seven cores of a busy machine. One run for each figure.

| fault | cause | change |
| --- | --- | --- |
| The import failed with "too few stores answer" | Each object is a look-up of its own in the store. The 192 MiB in flight then took longer than a call's timeout, and the repeats queued behind it. We inferred that, and did not trace it | The bytes in flight start at 8 MiB, and grow only while answers come within 3 s. Three imports then succeeded; 6M took 79 and 88 s |
| 13 of the 44 s on the collectors' lanes went into asking whether an id is reclaimed, and 32 of the build's 120 s | That record has a row for each 4,096 ids, so each id missed the cache | After 16 blocks in order, one scan reads the next 128 rows, and so covers the empty range between them. It left the top of the profile |
| One commit waited 2.2 s while the set was reclaimed | Probably the eight Condemn pieces in flight, of 1 MB each | Pieces are cut by bytes. The slowest commit then took 0.43 s, but in a run of half the size |

Reclaiming went from 65.6 to 35.0 s, against 18.5 s for shuffled ids; the pacer changed between those runs too. Search and witnesses now take 18.3 s of CPU, against 10.2 s.
The stores took 263 s to purge the set, and that was not looked into.

## A git repository

`bench git` on Redis's repository has 201,047 objects. Dropping 8,465 branches and tags orphans 171,285 of them. Nobody had tuned to this: thousands of candidates in one deep graph, where most
objects have several referrers, and all ranks are equal after the import.

We guessed that the time went into climbing from one shared object after another, and into climbs that end at a referrer which another sweep has just reclaimed. `8d2f6e9` cures both. A climb passes over
reclaimed referrers, and a *sift* goes up from all undecided referents at once and comes down from the anchors that it meets.

| | newer half | rows for each object | older half |
| --- | --- | --- | --- |
| as it is | 138 s | 28.7 | 5.9 s |
| with both changes | 154 s | 30.7 | 2.8 s |
| side by side for 150 s: passing over the reclaimed alone; with the sift too | 131,415 objects; 130,831 | | |

On the small history of `HistoryCostTest` the sift read 16,000 to 17,000 rows in place of 9,000 to 10,500. **The guess was wrong**, and `4446e8b` takes both out.

Two thirds of the objects go in the first 60 to 100 s. For the rest the lanes are nearly idle. The 30,000 survivors have lost their supports, and each release of one more dead referrer queues them again:
`survivors_queued` passed 300,000, summed over the copies. Releases wait for those sweeps, and a dead blob waits for its last release. The next thing to try is to give the survivors their supports in one flood from above.

A later [sift](sifts.md) that goes down too, jumps, and ignores ranks cured a generated history. Redis's was not run again.
