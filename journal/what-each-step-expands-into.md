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
| An export mends lost bodies | 32 bodies at once, of any size | Nothing in bytes |

We suspected that the Java client's cache counts references too low. It does not: they take eight bytes on the wire too, and a test written to show it passed.

## Not read

The judge's records, `Release` and `Rerank`; an audit's marks and calls; the plans of large sets; an import's decoded requests; previews; and many gateways or pulls on one node.
A collector of 256 MiB once ran out of heap in a build of 8 million objects. Two builds of a tree of 17 million at that size did not repeat it.
