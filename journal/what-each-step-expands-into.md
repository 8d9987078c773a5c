# What each step expands into

The rule is that a step is charged for the memory and disk that it will use, before it uses them. [Small edits](bugs/small-edits-killed-every-store.md) broke it.
This table comes from reading the code, and its figures are calculated. It is not complete: the last section names what was not read.

| step | worst expansion | what bounds it |
| --- | --- | --- |
| A store applies a write | Its record, and a page of headers for each object that it changes | `LogStep` charges both |
| A store applies an edit | For each reference of the list, about 96 bytes of heap and 16 of disk. A commit edits four million at most, one list at a time. Repeated ids that are far apart can take about 20 bytes of disk | A turn in `NodeMemory`, and `ReplayRoom`. One commit is never cut, so it holds the loop for as long as it takes |
| A collector applies a commit | Rows for each id that is added or dropped. It never loads an edited list | A large share is saved in parts, and `LogStep` ends a run of small ones. Each save claims its space |
| A copy takes `Condemn` or `Spare` | The set's ids | The record's size is charged |
| A copy takes `Execute` and the ticks after it | Rows for 16,384 ids or 256 blocks at each tick | The step ends when the copy is over its limit. A store asks for no disk room for these |
| The ledger takes a commit or a prepare | Many copies of its record | `CommitMemory` and `DiskRoom`. [Its time is not bounded](bugs/steps-that-are-still-undercharged.md) |
| The ledger takes a part | Its bytes until the next save, and again in RocksDB's buffers | A sixteenth of the heap, and 4,096 parts |
| A store tries edits | The list, decoded, with its filter | `Metering` |
| A store answers a validation or an export | Four times the answer | `Metering` |
| A store reads a version that an edit left in 500,000 pieces | About 28 MB of small objects | `Metering` counts its references only, which is about half |
| A gateway reads | Six times the reply | `ReadMemory` |
| An export mends lost bodies | The page that they belong to | The store cuts a page by its bodies' true sizes, lost or not. We had suspected that nothing did |
| A collector makes a preview | 10,000 subtrees with their tops' rows | [A turn in `NodeMemory`](bugs/floods-of-large-calls.md) |
| A store plans a large set | About eight bytes for each scattered body | [A third of the heap](bugs/plans-had-no-bound.md) |
| An audit's calls | 64 references for each id, or a bitmap of ids | Ids in a request, and a turn in `NodeMemory` for each step |
| An audit's marks, and an import's last check | Bitmaps of the ids in use | [A share of the heap](bugs/marks-and-queues-had-no-bound.md) |
| Many gateways, importers or pulls on one node | Their requests and replies | `Handlers` refuses those of 256 KiB or more past a share of the heap. An import's items are decoded one at a time |

We suspected that the Java client's cache counts references too low. It does not: they take eight bytes on the wire too, and a test written to show it passed.

## Not read

The judge's records, `Release` and `Rerank`.
A collector of 256 MiB once ran out of heap in a build of 8 million objects. Two builds of a tree of 17 million at that size did not repeat it.
