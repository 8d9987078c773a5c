# Nodes outgrew their memory, and the kernel killed stores

- **Found by** [the run with two billion objects](../two-billion-objects.md). An independent tester (a model) then showed it on one machine.
- **How it showed.** In the import and build of 20 million objects, a store of 768 MiB peaked at 1,196. Ledger members that held staged parts reached 1,096.
- **Cause.** The C library keeps freed memory in the arena that it came from, and many threads fill RocksDB's cache. Trimming twice a minute did not keep up.
- **Fix.** `NodeJvm`, through which every node is started, allows two arenas, and has buffers of 256 KiB or more mapped and unmapped one by one.
  The manual gave two bounds, a third more and 500 MiB more. It keeps the second, since most of the excess is the JVM's own and does not shrink with the setting.

Each row is one run on four crowded cores, and gives peaks of resident memory in MiB.

| work | `memory-mib` | allocator | peaks |
| --- | --- | --- | --- |
| Import and build of 20 million objects | 768 | two arenas | store 950, collector 871 |
| The same | 768 | and the threshold | store 906, collector 825 |
| Import, build and burst of 17 million, which is as many for each MiB as in the large run | 256 | both | store 437, collector 438 |
| 700 MB staged in parts of 10 MB, and 200 MB of it finished | 768 | both | members 943 to 1,005, gateway 762 |

- **Not chosen: a bound on direct memory.** The JVM's own accounting showed at most 36 MiB of it after the staging. A lower bound would gain nothing, and would stop a node that reached it. A member's JVM took about 210 MiB beside its heap.
- **Cost.** Threads share two arenas' locks, and large buffers cost page faults. Neither was timed.
- **Not shown.** Nodes with many cores, or with ZGC. Nothing enforces the bound: RocksDB's write buffers can pass their share while flushes are slow.
- **Test.** `NodeProcessTest.itsAllocatorIsToldToKeepLittleFreedMemory` failed before. It checks a running node's settings, and not its memory, which takes minutes to grow.
