# Java's collector changed the course of a seed

- **Found by** `SimulationTest.aSeedReplaysExactly`. Seed 15 took five different courses in 24 runs.
- **Cause.** `PartRows` shares the graph of a commit in parts through a weak reference. A pull read the parts' rows only if Java had collected that graph, so the time of its answer depended on the heap.
- **Fix.** A pull always reads the rows. The shared copy still saves decoding and memory. The cost of the extra reads was not measured. Holding the graph strongly would save them, but would keep 42 MB for two million writes when nobody needs it.
- **Test.** The same one.
