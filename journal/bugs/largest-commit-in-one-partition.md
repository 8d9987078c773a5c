# The largest commit could stop a collector if it all fell in one partition

- **Found by** a model, on real processes, in one run.
- **Steps.** Import 8M objects with random 61-bit ids into a database of one partition, with a `memory-mib` of 1024. One commit then replaces 4 × 1M references by 4 × 1M others.
- **How it showed.** The commit was acknowledged, and the collector ran out of heap. Two later runs of the same code, with one ledger member, survived: it was at the edge.
- **Cause.** All 8M changed rows stayed on the heap until one save, since a copy saves its position with its rows. Histograms showed live data growing with the analysis
  to at least 424 MB of the 665, of which 388 MB were byte arrays. About 100 MB of those are there before the analysis begins.
- **Fix.** A share of over a 32nd of the copy's limit on unsaved rows begins only when no save is under way. Whenever its changes pass that limit, they are saved on the lane's own thread,
  so no other task sees half a commit. Such a save has the commit's TID as its position, and holds the share and the number of uses that are done (`OpenCommit`).
  A copy that opens on one finishes it first, without the log. It reports itself as confirmed before it begins, so that it is not taken for lost meanwhile.
- **Rejected.** A bookmark just before the commit, with the last applied id: after a forced recovery the copy would hold half of a lost commit and not know it.
  Waiting between parts: every background task would have to be stopped. Spilling to a scratch file: the one write would then be as large outside the heap.
- **Costs.** The share is written once more. A large share waits for the save before it, and its lane waits for the disk.
- **Not bounded.** The share itself and the set of its candidates are held whole. If the disk has no room for a part, the parts stay on the heap, as before.
- **Tests.** `LargestCommitStoriesTest`, at a thousandth of the size. It used to measure the disk's growth in one task, which now holds all the parts; it measures the largest write.
  The report before a large share has no test.
- **Measured** with the fix, on real processes with one ledger member. In one partition, byte arrays level off at 270 MB, and the highest sample of live data was 308 MB.
  With 1 and 4 partitions the collector was killed in the middle of the commit, and with 2 after it. No node ran out of heap.
- **Still open: a needless rebuild.** With 4 partitions on starved cores, the index was built again 20 s after the restart. The code before the fix did the same with 16.
  By reading, a copy that has just opened reports that it does not serve until its first pull is answered, another copy's commit can hold their lane for longer than
  `LostIndexWatch` waits, and the report above does not cover that. It loses nothing, but starts every window again. No test shows it.

An independent tester (a model) showed the needless rebuild without starved cores, three times: one collector with 16 partitions and 6 MiB free is restarted while a commit of 300,000 references waits for room.
The lane's other copies then never serve, which `LostIndexWatch` takes for lost after 15 s. The same steps on the stories' small cluster did not rebuild within 30 s, so there is no test yet.
