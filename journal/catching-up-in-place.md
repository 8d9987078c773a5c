# A node that comes back fetches what it missed

## The problem

The log waited a minute for a node that was down, and a copy that was behind the log started again from nothing. A store that was away for 90 s, and had missed under 2 KB,
copied all its partitions. At 2.8 TB a machine that is 26 hours for each reboot, by the sizing page.

## Stores

Only the chosen design was built. The others were reasoned about.

| option | outcome |
| --- | --- |
| Keep the log longer | It holds bodies, which must be erased in ten minutes. It would not cover a slow reboot, let alone a day |
| Send the files or rows that differ | Each copy has its own addresses, and the cleaner rewrites files in place. Nothing is immutable, or equal between copies |
| Digests of ranges of objects | Both sides read every header. But a header already names the commit that wrote it, so the peer can tell alone |
| A list of changed ids on every copy, or a stamp for each block | It saves the pass over the headers, which are 0.3% of the data. But every commit pays for it, and hashed ids have a block each. Worth trying if that pass proves slow |
| Fetch into a second generation, and merge | It writes all twice, and the merge does not follow the log, so it can fall behind again |
| **Jump to a peer's position, and fill in what was written since** | Built. It is the code of a new copy, with the lower bound that exports already use |

Three things were new.

- **The old copy may be the last.** A half-filled copy is no snapshot, and `salvage` needs one. So each save also writes the first value of the rows that it changes, and nothing is freed until the copy is whole. Giving up is writing those rows back.
- **A header may be stale when the log replaces it.** Keeping it as the version that this commit replaced would answer old snapshots wrongly. It is put aside until a peer lists it, with the commit that really replaced it. That also spares its body, which would double the bytes of a short absence.
- **The reclaimed ids grow with age.** They are compared by digests, and the bits that are new go to the purge.

A new copy reads all its bodies back before it counts. Here that would read the whole disk, so bodies are checked as they arrive, and then trusted like those from the log.

## Collectors

The log's archive has no bodies, so it now waits 15 minutes for a collector. After that it compares digests. The first idea was digests of stored rows, but each copy cuts its blocks and folds in their deltas
at its own saves. So the peer's blocks are the unit, and the receiver packs its own rows of the same ids. Both sides still read the whole index, and the receiver writes it again.

## Placement

After five minutes other nodes begin to copy a dead node's partitions. Once it had returned, placement could still prefer the newcomer, and finish the copy.
The leader now remembers which newcomers replace whom, and calls them off when the first three have caught up. An election just after the return forgets that, and the moves then finish.

## What it gave

Real processes on four shared cores, one run each, with four partitions. Bytes are `replica_bytes_copied`, which counts 64 for each object besides its body and references.

| case | held | changed | fetched |
| --- | --- | --- | --- |
| A store, 90 s away | 52 MB | 1,800 B in 18 commits | 6,504 B |
| Three stores killed in turn for 100 s, under edits and a sweep | 196, 190, 187 MB | 2.94, 3.04, 3.09 MB | 3.03, 3.14, 3.19 MB |
| Their collectors | | | nothing: they replayed the log |
| A collector behind the log, in a build that waits a second | 3.7 MB | nothing; 20 objects | 44 KB; 102 KB |

The cluster was healthy 7 s after each of the three starts, and a sample of the swept bodies was gone from the files.

The target was twice the change plus 1% of what is held. Stores meet it. A collector that is behind the log does not: its digests are 1.2%, and each scattered change costs a block of about 3 KB.

## What is left

Erasure waited for each partition's catching up, which is about two hours after a day at full load. [It no longer does](erasing-while-catching-up.md).
A store that returns after its partitions have moved deletes them, and is filled again.

Random seeds seldom came here, since they are shorter than the log's patience. They now draw that patience, and a fifth of those with three stores keep a node down for 13 s.
With that reboot in all such seeds, a store caught up in place amid the faults in 48 of 200.
