# After a rebuild, the ledger read the same log once for each lane

- **Found by** a run on 64 machines, in [fleet-runs.md](../fleet-runs.md), and then by counting.
- **How it showed.** Commits had a p99 of 770 ms while 768 new index copies caught up with 110 s of log. The followers' CPU and memory rose meanwhile.
- **The first fix**, in [sorted-builds.md](../sorted-builds.md#catching-up), kept stretches of old log for a minute. It was not measured, and it does nothing for a long log.
- **Cause.** A stretch was charged for its bodies, which it drops once it is split for the index, and at most 256 were kept. So no more than 512 MiB of log fitted, and less under 8 GiB of heap.
  The oldest stretch went first, which is the one that the next lane needs. In a test with 660 MiB of log, eight lanes in turn caused 2,640 reads of 330 stretches.
- **Fix.** The index's stretches are charged for their pieces alone, and up to 2,048 are kept. The same test makes 330 reads.
- **Options.** Feeding new copies from relays only moves the reading. Starting all lanes together would make each wait for the slowest.
- **Cost.** For a minute, the kept stretches can really fill their sixteenth of the heap.
- **Not known.** Whether this was the whole cause of the slow commits. No fleet was at hand, and no commit was timed. A log whose pieces do not fit is still read once for each lane.
- **Test.** `OldStretchesTest`. `RebuildCostStoriesTest.noCommitWaitsForARebuild` shows, on a small graph, that no step of a commit waits for a build. A slowdown for want of CPU or disk has no test.
