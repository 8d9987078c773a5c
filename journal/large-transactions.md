# Transactions that no node holds whole

## The problem

[Transactions in parts](transactions-in-parts.md) were joined at the prepare, and logged twice more. At 768 MiB a node, Plone could not delete 2,500 pages or rebuild a catalog of 3,030 items.
The aim was 1 GiB and two million writes on nodes of 1 GiB, while others wait about 100 ms at most.

## The design

1. Parts are staged as before. Each is logged once, and every member keeps it in a row.
2. The prepare takes all its locks as two sets of ids. It then validates each part like a small transaction, and the log gets what that found, with no bodies.
3. The commit is one small record that names those rows. The TIDs just below it are left free.
4. A member serves each part under one of those TIDs, from its disk. Stores write it as the commit's version, so no snapshot shows it early, and no read has to look in a second place.
5. The index gets one ordinary share. The analyser now works on columns, at 21 bytes a write and 8 for a changed reference. That graph is what memory still bounds.

The judge, the feed, rebuilds and backups still see one commit at one TID. A store that has some of the parts is no source for a copy, and does not catch up in place.

Only this was built. The others were rejected on paper:

| option | why not |
| --- | --- |
| Stores stage the bodies, and reads look through them | Cleaning, the scrub, copies, salvage and erasure must all learn of those rows |
| Commit the new objects ahead, unlinked | Three quarters of a Plone delete are rewrites |
| A run of ordinary commits | Snapshots, the sweep limit and undo would see halves |
| Fix the TID in advance, and deliver the parts between other commits | It removes the wait that is left. But versions then reach a store out of order, and a forced recovery may pass that TID with half of the parts applied |

## Measurements

`python/benchmarks/large_transaction.py` creates a tree and then rewrites its leaves. Two other clients commit meanwhile: one only creates, and one reads and rewrites its own object.
All nodes had 1024 MiB, and shared four cores of a crowded machine with the clients. One run each, and every body was read back.

Two million writes of 537 bytes, which is 1 GiB, on one node of each role:

| step | creating, s | others' longest wait, ms | rewriting, s | others' longest wait, ms |
| --- | --- | --- | --- | --- |
| staging | 38 | 129 | 39 | 84 |
| prepare | 18 | 195 | 16 | 90 |
| finish | 0.1 | 143 | 0.1 | 40 |
| until the store has it all | 15 | 143 | 16 | 106 |

The others' median was 7 to 21 ms, and 4 to 6 afterwards. The cluster's folder grew to 3.4 GB, since a member has each body in its log and in a row.
Staging is one part of 1 MiB at a time, so it is bound by round trips, at 28 MB/s. Sending several at once was not tried.

An earlier run had 400,000 writes and three copies of each role. While the stores took 12 s, the client that creates waited 1 s and the one that rewrites 13 s. Two changes came between the runs, and were not measured apart:

- The leader slowed all commits, because the stores were behind. It now expects that lag for a time that the commit's size sets, and keeps its memory of recent changes meanwhile.
- Gateways came to answer reads of recent writes from memory.

Another transaction of two million writes dropped two million references. The feed gave it in 0.5 s, the judge marked its million orphans, and a backup took it and its creation in 60 s.
Plone 6.2 at 768 MiB rebuilt a catalog of 3,077 items, and deleted 2,500 pages in 74,325 writes.

## Wrong guesses

- Attempts were first cut off after 3 s, to be resumed by the client's repeats. Both clients already wait for a prepare with parts, so that went. Resuming stayed, for conflicts and failures.
- An undo of two million writes kept a store busy for minutes, and gave no answer. One of over 200,000 writes is now refused at once.
- A story that stopped a store between two parts never reached that state, because the store had not saved it. Its mutant showed that.

## What is left

- **A store applies nothing later until it has all the parts.** A read that needs a store past the commit waits for that, unless its gateway has the object in memory. `LargeTransactionStoriesTest.norIsAReadOfWhatTheyWrote` is expected to fail.
- A collector applies its share in one step, so the trash and reclaiming are late by that long.
- An undo is one plain commit. A larger one could go in parts too.
- The limits at 256 and 512 MiB are calculated.
