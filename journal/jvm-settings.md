# The JVM's settings

**Problem.** The same launcher must start eleven JVMs on 2 cores and on 32, and a store beside a collector on one core with
4 GiB. A commit passes through a gateway, stores and ledger members, so a pause in any of them is in its latency.

Each node is given a share of cores and memory (`Share`), from which follow its heap, RocksDB's cache, its lanes and its
collector. `winnow node` works these out and then replaces itself, by `execv`, with a JVM that has them. Choosing flags in the
shell script would have put the rule in two places, and a child process would have survived `kill -9` of its parent.

All figures are from a **shared** 32-core machine with a load average of 60 to 130. They rank the options and no more.

## Which collector

Two default clusters side by side, so that both met the same noise; one run of
`bench editorial --rate 1000 --objects 200000 --connections 64 --window 5s --warm-up 25s --duration 25s`, with the flags in
`WINNOW_NODE_OPTS` and `-Xlog:safepoint`.

| | ZGC | G1, huge pages, compact headers, a 10 ms pause goal |
| --- | --- | --- |
| safepoints, all nodes: p50, p99, worst | 0.3, 16, 33 ms | 31, 168, 238 ms |
| their sum | 0.4 s | 16.5 s |
| cores busy, at the commits/s reached | 7.2 at 943 | 6.7 at 1,053 |
| largest resident memory: store, ledger | 1.4, 2.4 GB | 0.7, 1.8 GB |
| the commit call, p99 | 90 ms | 94 ms |

G1 was cheaper in CPU and memory, and the starved machine hid its pauses from the commit's p99. But those pauses alone are
above the 25 ms target, so nodes with at least four cores use ZGC. Smaller ones use G1, since a concurrent collector with no
core to spare stalls allocation in place of pausing; that threshold is reasoned, not measured.

Later trials on a quiet machine, one run of about 10 s each, kept that rule. CPU includes the load generator.

| | cores busy | p99 | longest pause |
| --- | --- | --- | --- |
| 32 cores, 4,000 commits/s: ZGC | 12.5 | 12.2 ms | not noted; 1 ms in a like run |
| the same: G1, a 5 ms goal, compact headers | 11.2 | 14.5 ms | 12 ms |
| 14 cores, 4,000 commits/s: G1's defaults | 8.3 | 26.0 ms | 23 ms |
| the same: G1, a 10 ms goal, compact headers, and batches 2 ms apart (chosen for small nodes) | 7.5 | 19.0 ms | 20 ms |

At the ceiling G1 paused for up to 95 ms and held 12% fewer commits than ZGC; generational Shenandoah was level with ZGC
([throughput.md](throughput.md)). Collectors keep G1's own goal, since no commit waits for their pauses. The 10 ms goal was not timed on
one-core machines.

## The heap's size

We took it as harmless that ZGC grows into whatever heap it is allowed. But a default cluster reached 40 GB, a few at once ran
the machine out of memory, and faulting in new pages was 14 to 18% of the ledger's and the collector's loops.

A soft limit would be a cliff: the ledger's request ids alone are over 400 MB at 20,000 commits/s, and above the limit ZGC runs
without rest. So nodes collect by the clock instead (`b30ea15`): the young generation every 2 s, the old every 20 s. The price
is copying the feed's 10 s of batches, about 30 µs a commit over three ledger members.

A heap that starts at 128 MB is grown by the thread that allocates, which was a fifth of a collector's CPU in a bootstrap. It now starts at an
eighth of its limit, up to 512 MB (`43217f1`).

## A collector for each role

A later profile charged 113 of a transaction's 1,220 µs to the JVM's collector. The copies of one cluster do the same work at the same moment, so each got other flags, which cancels the machine's noise.
Nodes had 768 MiB, all shared four cores of a crowded machine, and the load was saturating. Each row is one run of 10 s; pauses are wall time, over 20 s.

| role | flags | the collector's threads, µs a transaction | pauses: count, median |
| --- | --- | --- | --- |
| gateway | G1, a 10 ms goal (kept) | 15 | 56, 25 ms |
| | a young generation of 160 MB | 10 | 13, 50 ms |
| store | G1, a 10 ms goal (kept) | 9 | 74, 13 ms |
| | a young generation of 120 MB | 1 to 2 | 16, 17 ms |
| | Serial | 2 | 19, 11 ms |
| collector | G1 | 8 and 11 | 45 and 52, 29 and 24 ms |
| | Parallel | 1 | 13, 25 ms |
| collector, a later run | G1 | 18 | 20, 18 ms |
| | **G1, starting with half its heap** (chosen) | 3 | 5, 12 ms |
| | Parallel | 2 | 5, 23 ms |
| store, that run | G1, starting with half its heap | 11 | 27, 9 ms |

We expected the kind of collector to matter. It was the young generation's size: G1 had kept the heap near its first eighth. So a collector now starts with half its heap, up to 512 MB, which gains nearly what Parallel does.
Parallel and Serial would stop for the whole old generation, and a node that is silent for 2 s is taken for dead. The price is memory that is resident from the start, so heaps under 400 MB keep the eighth.

Stores and gateways keep their goal, since clients wait for their pauses. A fixed young generation for stores is the closest call: about 20 µs over three copies, for pauses that are a third longer. The ledger's flags and ZGC were not tried again.

## A floor under the young generation

Starved of CPU, G1 misses its goal of 10 ms at any size, and shrinks the young generation to a few regions. All that lives for a second is then promoted, and G1's refinement threads cost as much as its pauses.
Again the copies of one cluster got different flags, under the saturating load of `tools/peers`, on six busy cores. It is one run. Pauses are wall time, over 40 s.

| | the collector's threads, µs a transaction | pauses: count, median, sum in ms |
| --- | --- | --- |
| store, as before | 11 | 141, 14, 2,238 |
| with 128 MB young in a heap of 300 | under 4 | 37, 22, 921 |
| gateway, as before | 21 | 104, 21, 2,407 |
| with 128 MB | 12 | 22, 51, 1,130 |

So every node with a heap of 400 MB now starts with half of it, up to 512 MB, and G1 keeps 35% of its heap young. A share cannot outgrow a heap that an operator has made smaller, as a size could.
Each pause is longer, and a loaded node keeps that much memory resident.

| also tried | gain | why not |
| --- | --- | --- |
| Serial | With 256 partitions, a store's loop and collector took 104 µs against 132, since G1's write barrier goes too | Ledger members paused for up to 330 ms, near an election's 500. On a store a full collection grows with the heap |
| `-XX:MaxInlineLevel=6 -XX:FreqInlineSize=100 -XX:InlineSmallCode=1000` | Half the compiler's CPU while warming up, which is otherwise half of six cores for two minutes | The loops were 3 to 9% slower for good |

## Starting on two cores

`taskset -c 30,31 ./winnow up`, a new default cluster each time, alternately. Other programs used the same two cores.

| | time until healthy | the nodes' CPU time | resident, all nodes |
| --- | --- | --- | --- |
| the JVM's defaults | 51 s, 61 s | 94 s, 115 s | 2.2 GB |
| a class-data archive of the 9,938 classes that nodes load | 40 s, 31 s | 73 s, 57 s | 2.4 GB |
| the quick compiler only (`-XX:TieredStopAtLevel=1`) | 38 s, 27 s | 64 s, 48 s | 1.8 GB |

We expected class loading to be the cost, and the archive to be the cure. Compiling costs at least as much: every JVM
profiles and optimises the same code. A local cluster with more than three nodes to a core therefore uses the quick compiler alone.
What that costs a long run on such a machine was not measured.

The archive was left out. It is 86 MB, took 17 s to write, and needs a list of classes from a training run, which is either a
generated file to keep current or a whole cluster started during the build. It is the next thing to add if restarts must be
quicker. The JDK's ahead-of-time cache needs the same training, and was not tried.

## A surprise

Logback, left unconfigured, prints every library's debug lines, and gRPC's include the bearer token. Its rotation reads a path as
a pattern, so a node in a folder with `%` in its name did not start, and it checks a file's size only once a minute. Hence
`logback.xml` and `NodeLog`.
