# New copies hid the erasure lag of kept versions

- **Found by** an independent tester (a model), with a story.
- **How it showed.** In a pause, or behind a question, the erasure lag was 197 s. Each store was then replaced in turn. The lag read 30 s, though the same body was still on the disks.
- **Cause.** A copy dated a kept version by the ticks that it had seen itself, so one from a peer seemed to have fallen due when it arrived.
- **First fix.** A copy dated such a version by how far the floor was past its TID. That is too late by the time for which the floor has stood still: under a hold, or after the window was lengthened, the lag read 57 s for 127 s.
- **Fix.** The copy lacked a fact, so the peer now sends its own date with each version. A copy that catches up counts from the time at which it went away.
  Where nobody has a date, it counts from the commit itself. That is so for what 0.4.0 kept, and for copies that are made before the upgrade is finalized. The lag is then too high by one window, until those versions are erased.
- **A second cause,** found by reading and not shown by a test. Each earlier date from a peer replaced all that the copy had, so a later version could hide an older one.
- **Options.** The ledger could put a date in each tick. While a question keeps every older version, that would be the founding of the database.
- **Tests.** `PruningFloorStoriesTest.newCopiesGoOnCountingTheErasureLagUntilTheBodyIsErased`, with a floor that moves, is held, or waits for a longer window.
