# Audits and builds for two billion objects

## What stood in the way

**No build of two billion objects could have ended.** A profile of an audit showed ids being added to a set, once for every row. An index copy lists the rows that were used after the last judged commit.
A new index has judged nothing, so it listed all of them, and one collector gathered them, although a build never looks at that set. At a quarter of a byte each they pass the sixth of a 906 MiB heap at about 600 million objects.
The audit would then have been tried until its patience ran out, and the build begun again. The runs with 200 million could not show it. [The bug](bugs/new-index-listed-every-id.md) has the test.

**Any restart lost a whole audit,** since a checkpoint is a snapshot in one process. With 128 nodes and three hours that is likely.

## Going on without a node

| option | verdict, by reasoning |
| --- | --- |
| Save checkpoints and marks on disk | A checkpoint would keep old table files for hours, and it does nothing for a machine that is lost |
| Audit a range of ids at a time | Right for the sums, but a mark has no ranges |
| Send every offer to a second copy too | Doubles the mark's calls in every run, and still fails at two losses |
| **Use the other copies, which have the same checkpoint** | Built. It costs nothing until a node fails |

- A copy that fails is left out of the comparison, as one that was down at the start always was.
- One store of each partition sums the references for the index. If it fails, the next goes on at the same id. Their joint sum of contents must equal that of the other copies, which also proves the first one's part.
- If a store loses its marks, another copy begins that partition again. All it lacks is the ids that were sent there. So every other partition reads its marked objects once more, and sends only those. That is one pass in order, where the mark takes many.

An audit still begins again if its own collector restarts, or if a store fails in one of the short steps that list orphans, or during the search for shortcuts along a chain.

## Where the time went

The graph is a tree of 16M objects with parent pointers, whose ids lie in scattered runs of six. Three stores and three collectors have 12 partitions and 1,394 MiB each, on four cores of a machine with a load average of 50 to 80.
So only CPU is given, in µs for each object and all its copies, without the compilers. Each figure is the last of two or three runs in the same processes, and the two versions were not alternated.

| | audit: stores | collectors | rebuild: stores | collectors |
| --- | --- | --- | --- | --- |
| before | 2.7 | 1.3 | 3.6 | 7.2 |
| after | 1.8 | 1.0 | 2.4 | 8.2 |

The floor of an audit is about 0.7 µs: seven passes over rows at 0.1 each. **The targets, which need 1.9 and 4.5 µs in all, are missed.** The collectors' rise in a rebuild is not explained. The second version also had other changes to the index, and the machine was busier.
These went in together, so only the profile says what each was worth:

| in the stores' profile | change |
| --- | --- |
| 16%: each id of the mark was tested and queued alone | Whole sets are subtracted and joined |
| The mark always took its lowest ids, and looked up each page. RocksDB was 30% of the CPU, and is now 15% | It goes upward in passes, and scans where pages are dense |
| 19%: every copy sorted and hashed references for the index, though only one copy's sums are used | The other two hash only their contents |
| Each step built a list of 8,192 rows and then visited it | Rows are visited as they are decoded |

Three more changes follow from reading the code, and **their gains were not measured:**

- Scans of a checkpoint no longer fill RocksDB's cache, where they pushed out the rows that commits use.
- The window's writes were asked of eight partitions at a time, though each must look through all its objects. With 1,024 partitions that would outlast the rest of the build. It is now up to 32.
- A level of the flood calls 64 partitions at a time, where it called eight. On 64 machines the cores were idle for 37% of that phase.

## Memory

A machine of the large run has 94 million objects in each role, and 1,394 MiB for each, which is 67,000 objects a MiB.
`bench burst --import --size 450000 --live 39 --rate 100` put 18 million on each of three stores and collectors of 256 MiB, which is 70,000. No node died, and the build was made once, in 115 s.
Nodes peaked at 446 MiB resident, so they needed 190 MiB beside their share. The burst was reclaimed and purged, and a later audit was clean. The benchmark's reading of every object was stopped for lack of time.
**Only 64 of its 108 MB came back in five minutes,** because garbage that is a fortieth of every region is too dear to return at once. A run with two billion objects in that layout will meet the same.

**Why a store was 5 GB resident with 0.7 GB in use.** On large nodes it is probably ZGC's heap, which grows to hold two seconds of allocation, and is given back slowly.
In an audit a store of 8 GiB held 1,009 MiB for its heap and 200 for all else. Half a minute later that was unchanged, with 70 MiB in use, and after 90 s it was 483. Bulk work on more cores allocates several times as fast, but the 5 GB were not seen again here.

## What is left

- **A rebuild is two thirds collectors.** Of their CPU, taking parts, writing rows and summing them is 45%, the flood and its supports 18%, RocksDB's flushes and compactions 18%, and GC 10%. No function has over 4%.
- **Supports are written in a second pass over every block,** which was 83 of 237 s on 64 machines with the flood. Two ways to know them before the first write were thought through and not built.
  The stores' mark could carry parents. But a store does not know an object's referrers, which the flood needs to prefer a parent to a passing link, and supports from two marks could form a cycle.
  The flood could run on the builders' sorted files. That needs a second merge, and would save about a quarter of the CPU.
- **Nothing is reclaimed during a rebuild, and a lost partition still rebuilds all.** Its rows could come from the stores. But their ranks order objects in every other partition, and only the lost rows held them. A rebuilt row has the lowest rank, so a support that it keeps elsewhere may no longer be below it.
- One collector still sorts the window's commits on its disk, and holds the old orphans' ids.
