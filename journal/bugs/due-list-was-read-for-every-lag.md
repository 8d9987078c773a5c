# A list of millions of due candidates was decoded many times a second

- **Found by** a model, on real processes, while the 4M orphans of the largest commit were reclaimed. Four of the five stack samples that were in the collector's code were in that read.
- **Cause.** `CandidateQueue` remembered the first list after one position, but is asked about three in turn. It also kept that list's ids on the heap.
- **Fix.** It remembers the positions and clocks of a few lists, without their ids.
- **Measured** on starved cores: 5,700 objects a second before, with heap histograms being taken, and 10,000 after, without them. So the two do not compare exactly.
- **Test.** `CandidateQueueTest` counts the reads.
