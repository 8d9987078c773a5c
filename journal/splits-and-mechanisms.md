# Which classes were split, and which mechanisms stay apart

## The problem

Seven classes of 400 to 600 lines each did several jobs on shared fields. In `ReplicaLifecycle`, for example, opening, copying,
rebuilding and deleting all wrote `damaged` or `position`. Seven folders had 33 to 92 files. A model's review of 0.2.0 had also
counted sixteen graph walks, nine memory limits, eight disk guards, eight tables that expire and about nine retry loops, and
proposed one of each. Nothing here was allowed to change behaviour, a stored format or a message.

## The splits

| class | lines before | after | what left it |
| --- | --- | --- | --- |
| `LedgerState` | 612 | 474 | `IdCounter`, `HoldsAndPauses`, `PlacedNodes`, `IndexProgress`, `SavedState` |
| `ReplicaLifecycle` | 603 | 304 | `HeldPartition`, `PeerCopier`, `RebuildRequests`, `PartitionRemoval` |
| `LocalReplica` | 593 | 515 | `CopyProgress`, `UnsavedRoom`, `HistoryGuard` |
| `Index` | 473 | 265 | `CommitApplier`, `SuspectApplier`, `RowLinks` |
| `Leader` | 468 | 355 | `TermStart`, `Submissions`, `TimeAnswers` |
| `SalvageReader` | 421 | 187 | `FoundCopies`, `SalvagedPartition` |
| `ApplicationCalls` | 413 | 120 | `ReadingCalls`, `TransactionCalls`, `RequestFields` |

Two are still long. `LedgerState` keeps its accessors and the switches over all records, which make the compiler ask what a new
record does. `LocalReplica` implements the wide `Replica` interface, mostly in one line a method. The simulator's `Client` was left
whole: each of its methods makes one call and puts the answer before the oracle, which is one job.

**How it was checked.** The simulator gives each run a fingerprint. Seeds 0 to 29 had the same fingerprints and numbers of steps
before and after the splits in the ledger, the replica and the index. Seeds do not run the API's server, so that split rests on its
own tests, and the salvage's on its stories.

## The folders

They were divided by job. The price is visibility: Java has no access between a package and its children, so about 420
declarations in the five divided folders of the product became public. `Row` and `RowTable` stayed beside `Index`, so that most
ways to change a row remain hidden.

No message class moved, which is why `CopyCalls` is not in `partition/copying`. The simulator draws network faults by a message's
class name, so a move would change what recorded seeds do.

## The mechanisms

Only one merge changed nothing: three loops that repeat a call until it is answered are now `Retries.untilAnswered`. The others
were compared by reading, not by building a merged form.

| kind | already shared | what stays apart, and why |
| --- | --- | --- |
| Retries | `Retries` | `SourceCopy` moves to the next copy, `BatchDelivery` stops when its copy is down, `IndexRebuild` when it is replaced, and `WitnessedSet` when its set closes. `Outbox` puts its batch back. Those rules are most of each loop |
| Leases | `Leases`, for a copy's snapshots | `StateCopy` keeps the ledger's state with its rows. `VisitedSets` never expires a set that is being condemned. `Checkpoints` ends on a timer, not at the next beat. Prepared and staged transactions expire by the log's clock, since they outlast a leader |
| Memory | `MemoryTurns`, for copies and for `ReplacedRefs`; `CommitMemory`, for gateways and the leader | They differ in what happens when memory is short. `MemoryTurns` parks a fiber. `ReadMemory` has no fiber, and refuses after 2 s. `Budget` and `CommitMemory` refuse at once. `Allowance` divides one request's bytes among partitions. One pool would change who waits and who is refused |
| Disk room | The disk's reserve | The leader's `DiskRoom` and placement's `Room` judge other nodes by their reports. `IndexRoom` makes a save wait, `BuildRoom` refuses so that other copies are not held up, and `RowRoom` only gives a number. One account for each node would be a new policy, to be tested on full disks |
| Walks | `PartitionedWalk`, for floods in either direction | `Confirm` holds the rows that it reads, `PathToRoot` remembers its path, and the judge's `WayUp` and `WayDown` read the graph as of a commit. The safety rule and the audit walk by themselves on purpose, since they check the search |

`Joiner` and `Shortcuts` still both skip along chains, and `MemoryTurns` and `ReadMemory` both keep a queue of turns. Those two pairs
are the best candidates for a merge that may change behaviour.

A search for runs of six identical lines found 23 pairs in 1,691 files. Those that were read in the product's code are lists of a
record's fields, declarations of options and the like, not logic.
