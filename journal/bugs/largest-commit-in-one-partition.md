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

## A needless rebuild after a restart

- **Found by** a model on starved cores, and then by an independent tester (a model), three times: a collector with 16 partitions and 6 MiB free is restarted while a commit of 300,000 references waits for room.
- **How it showed.** The intact index was built again some 20 s later. That loses nothing, but starts every window again.
- **Cause.** A copy that had just opened reported that it did not serve until its first pull was applied. Another copy's commit can hold their lane for longer than `LostIndexWatch` waits.
- **Fix.** A whole index copy reports no progress until the log has confirmed it, as while it is being opened. A copy that cannot go on says so when it stops, and that report stands when it is opened again.
- **Rejected.** A flag for "opening" in the report: a lost copy is opened again every few seconds, so the flag would keep resetting the watch's count. The same silence for stores: their reports count for the lag of purging.
- **Cost.** A wiped copy whose lane is held up is noticed only once that lane goes on.
- **Test.** `RebuildStoriesTest.copiesThatWaitForTheirFirstRecordsAreNotTakenForALostIndex` delays the pulls, and fails without the fix. The tester's script passed with the fix, in one run.
  The tester's own steps caused no rebuild on the stories' small cluster, even with one lane and a tiny heap, so they are not a story.
