# A large set's releases wait for the removal of its rows

**Problem.** After a burst the index grew before it shrank, so space that had come back went away again. Each partition sends its releases in the order of its dead ids,
so their survivors arrive in no order. Each block was read, and its delta written, about six times, and then once more to remove the dead rows.

## Options

| option | result |
| --- | --- |
| Park every release in memory, and queue its survivor later | A trial lost 21 orphans. Queueing outside the log needs further records, and a place in the lag and in the audit's coverage |
| Hide dead rows behind marks | Cheaper in a trial, but the index never shrank |
| One key for each parked release | Not built. It adds a write and a deletion for each |
| **Park only releases of unmarked survivors, and give a row its own when it is read** | Chosen |

An unmarked survivor is never queued, so parking changes nothing that a reader, a queue or the lag can see. Each copy can therefore decide alone, by its own memory.
The hard part was to know that a survivor is unmarked without reading its row. Large detaches are bitmaps in memory already. `MarkFilter` gathers the small ones while a large set is being removed.
The audit reads checkpoints in many short steps, so it does not lay the parked releases over each. It asks for them once, and excuses those referrers.

Four smaller changes came with it:

- A referent that is also a referrer of the dead row is reclaimed, by the safety rule. Nobody is asked about it.
- A round of releases goes on through a set's batches for half a second, or 49,152 references. Before, every 16,384 dead rows asked every partition.
- Passes in the order of ids read blocks ahead, by a scan. A long search borrows a larger cache.
- A collector's compactions have the priority of its other threads. In an earlier trial with one busy core, a purge took 93 s instead of 188. That was not measured again, nor was the effect on commits.

## Measured

1M aged objects among 4M, with 6 partitions, three collectors of 768 MiB, one store and no editors. Each row is one run on five cores of a crowded machine, in cold JVMs, so differences of 1 to 2 µs are noise.
Figures are for each dead object, summed over the three copies. CPU is that of the collectors' loops. The copies had 47,000 blocks in all.

| | in the window, µs | purge, µs | bytes written by the purge | blocks read, in all | blocks written, in all | the collectors' disks rise by |
| --- | --- | --- | --- | --- | --- | --- |
| before, under the profiler | 8.4 | 11.0 | 534 | | | 66 MB |
| parking and longer rounds, under the profiler | 8.4 | 11.3 | 568 | | | 16 MB |
| and compactions' priority | 8.4 | 9.6 | 546 | 301,000 | 47,100 | 12 MB |
| and reading ahead | 9.3 | 6.5 | 487 | 336,000 | 47,100 | 37 MB |
| and the search's cache | 6.6 | 7.6 | 497 | 113,000 | 47,200 | 8 MB |

The rise is from just before the window's end. The tables then held 282 to 376 MB, by how much of the build was still uncompacted, and a larger start hides some of the rise. All ended near 230 MB.

**A wrong guess:** that parking alone would halve the purge's CPU. Each block is now written once, but the CPU hardly moved. Applying releases fell from 1.3 s a node to under 0.2, and the removal rose from 1.3 to 2.5,
of which 1.1 was in RocksDB's lookups. Reading ahead took the removal back to 1.3.

Outside the loops, the last row spent 17 µs in the JIT compiler, which a warm node would not, and about 8 on compactions, saves, sockets, garbage collection and idling. So the aim of 10 µs in all is missed.

| other layouts, 500,000 among 2M | loops in the purge, µs | bytes written | disks rise by |
| --- | --- | --- | --- |
| shuffled, with 200 commits/s, whose work is included. The audit afterwards was clean | 23 | 738 | 25 MB |
| hashed | 40 | 2,896 | **154 MB** |

## What is left

- **Hashed ids still grow the disk.** A copy stores a row of reclaimed ids for each block of ids, which is then one for each object. Folding them is a quarter of the profile, mostly lookups of rows that do not exist yet.
- Each rewritten partition is on disk two or three times until it is compacted, so disk use falls as a sawtooth. Its bytes go to the write-ahead log, a flush and a compaction. Blocks in files of their own would be written once.
- The removal decodes each dead row, only to learn its mark and whether it has chunks.
