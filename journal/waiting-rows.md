# Data that only waits is written once

## The problem

A transaction that reads two objects, writes both and creates a third put or deleted 42 rows of RocksDB over all copies.
Of those, 34 only waited for their time: old versions, trash entries, candidates, the pages of unjudged changes, and the ledger's history of marks.
Each was put, compacted a few times, deleted, and then compacted again as a tombstone that scans had to step over.

A profile of one store and one collector showed where their CPU went. It had 1,600 transactions a second on 100,000 objects, and a 10 s window. Figures are µs a transaction.

| | store | collector |
| --- | --- | --- |
| all, without the JIT | 184 | 158 |
| RocksDB: writes, reads and scans, background | 15, 7, 11 | 11, 17, 12 |
| the JVM's collector | 21 | 16 |
| decoding and encoding header pages or blocks, with their cache | about 20 | about 20 |
| the cleaner's moves, holes and fsyncs | about 30 | |
| sockets and waking threads | about 27 | about 14 |

The floor is about 4 µs a copy: ten cache misses at 0.23 µs, and 690 bytes written and erased.

## Runs for rows in the order of time

Candidates, the trash, unjudged pages and the history of marks have keys that begin with a TID. `Runs` stores up to 256 of them in one row, under the key of the last and one more byte.

- The classes that own those rows did not change. The buffer sits in `Overlay`, and shows the same sorted map as before.
- A plain row is a run of one. So 0.4.0's rows need no conversion, and until the upgrade is finalized every run is simply written as plain rows.
- A row that is removed before the next save is never stored. That is true of most unjudged pages.
- Once a seek has found the end of a kind, scans beyond it do not reach RocksDB.

A trial had kept these queues in memory, with a row only for show. That needs memory in proportion to the window, and a new way to list the trash. It was not built.

## Runs for old versions

Old versions are looked up by id, so they cannot use the same runs.

| option | why it lost, on paper |
| --- | --- |
| Key them by TID, and walk back from the newest header | A read of a hot object at an old snapshot costs its whole chain. Pruning leaves holes in the chain. New copies, the scrub and the purge list them by id, without headers |
| Keep an index from ids to runs in memory | 16 bytes a version, or 77 MB at 4,000 commits a second, and a restart reads the whole window |
| Keep the last few in the header's page | A page that is never written again keeps them for good |

So they form a small log-structured store of their own, without merging. A run gathers 16,384 versions in memory, and each save appends the new ones to a journal.
A full run is sorted once, and written as pages of 64 with a Bloom filter of 2 bytes an id. Pruning raises a TID that hides versions, and removes a run once all of it is hidden.
`VersionRuns` merges the runs with the plain rows into the old view, so reads, undo, audits, copies, backups and salvage kept their code.

My first draft had one series of runs for all versions. In a pause, one version that waits for the pruning floor would then pin a run of 16,383 hidden ones, and a listing could skip millions in one step.
Two series, one for each floor, leave at most one run each partly hidden.
The run that is still gathering is written anew once half of it is hidden, since [a trickle of writes takes weeks to fill it](bugs/a-trickle-kept-pruned-references.md).

The runs are bounded: 512 of them, in a quarter as much memory as the copy's cache of rows. Past that a version gets a plain row as before, so a long pause costs CPU and nothing else.
A copy that is being filled writes plain rows too, since it may have to mend them.

## Packed caches

Changed index rows were objects of over 200 bytes that lived until the next save, and so survived young collections.
Now changed rows are encoded in three arrays for each block, and a header page is two arrays that change in place.
The cache of blocks takes whatever the row cache does not need, so blocks are no longer held twice. What one save must encode on the loop is still limited to 256 pages, or 2 MB of blocks.

## Later saves

A copy saves every 5 s instead of every second. The log holds what is unsaved, so a restart replays up to 4 s more, and the log is cut that much later.
The cleaner keeps its pace, and still asks for saves of its own, so a store that is freeing space gains little.

I first made all saves late, and two stories failed. A copy that is being filled has no log to replay, so a power cut cost it five seconds of copying.
And near a full disk the ledger counts unsaved bytes against the room. Both cases still save every second.

### What a salvage can lose

A salvage ends at the newest TID that every partition has saved. After a crash of all stores and the loss of every ledger disk, that is now up to 5 s back on a busy cluster, where it was 1 s. **That bound was never a promise,** so it was not restored:

- The manual of 0.4.0 says that "acknowledged commits after that TID are lost", with no time. Its guarantees cover the loss of one ledger disk, or two of five.
- 0.4.0 did not keep 1 s either. A copy with no changes saved its position every 5 s, and one such partition held back the whole salvage. [A bug of that release](bugs/salvage-lacked-the-last-commits.md) was just that.

Stores that are stopped with SIGTERM still save everything. On 64 machines, saving each second would take the stores from 268 saves a second to at least 768, each with two fsyncs. The manual now gives the five seconds.

## Hubs

On 64 machines, removing referrers from hubs took a fifth of the hottest collector's Java samples. Each removal sought its chunk, decoded 256 ids, and encoded 255.
Now it copies the bytes around the id, and a copy remembers the ranges of about 85,000 chunks instead of 4,096. Reading ahead uses those ranges too, where it used to seek a second time.
**This change was not measured.** A removal still rewrites its whole chunk. A tombstone for each would avoid that, but every reader of referrers, the witness too, would have to merge them.

## Measured

Two default clusters with 768 MiB nodes ran side by side on the same four cores: `48025e1c`, and that with the runs, the caches and late saves.
Each took 700 transactions a second on two million objects of 50 bytes, with uneven keys and the default window. The figures are from the 30 s after 10.5 minutes, so reclaiming had just begun.
**It is one run, on a machine with a load of 300.** The gateways did not change, and still differed by 5%.

| for a transaction | before | after |
| --- | --- | --- |
| three stores, µs without the JIT | 750 | 701 |
| three collectors | 730 | 680 |
| RocksDB's writes and background work in one store; in one collector | 86; 132 | 47; 62 |
| RocksDB's look-ups in one store; in one collector | 6; 8 | **51; 46** |
| KB written by the stores; by the collectors | 60; 23 | 39; 18 |
| live heap in MB of a store; of a collector | 62; 63 | 33; 40 |
| median erasure lag, s | 37 | 54 |

Writing cost half as much, and look-ups took nearly all of that back. So the totals are within the noise. The erasure lag followed the purge's lag, 33 and 45 s, on starved cores; its cause was not found.

The look-ups were my wrong guess. I had kept decoded header pages in a quarter of the row cache, blocks in half of it, and neither in the rest, which then stood empty.
A decoded page is twice as large as its row, and saves 2 µs a hit, while a miss costs ten times that. Two million objects had just fitted the old cache, and no longer did.
So the cache of decoded pages is gone again (it is in `08c38f5b`), and blocks get all the memory that other rows leave. **That version has not been through this run.**

The gain of each change by itself, and the time to restart, were not measured.

## What stands in the way

- A change to one object rewrites its page of 16 headers, and its block's delta. With keys far apart, compacting those is now RocksDB's largest cost. A log of changed headers would end that, but every scan of pages would have to merge it.
- The cleaner's saves write each busy page about once a second, whatever the interval.
- Stores and collectors are still some fifty times above their floor at this rate.

## The corrected caches

`7f8820a1`, which also has other changes to commits, ran beside `48025e1c` with a window of 10 s, at 588 and 525 transactions a second. It is one run on starved cores, with the JIT still at work.
The stores took 791 µs against 852, and the collectors 435 against 560. RocksDB's look-ups took 29 against 31 in one store, and 1 against 4 in one collector. The median erasure lag was 9.3 s against 9.7.
