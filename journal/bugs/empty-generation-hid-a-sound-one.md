# An empty generation hid a sound one for good

**Found by.** An independent tester (a model), on real processes.

**How it showed.** Every store was started once while a file of one table was missing. With the file back, no store served the partition
again, and `salvage` failed.

**Cause.** A table that does not open gets an empty generation beside it, and the newest generation always won.

**Fix.** Such a generation is a `StandIn` until it has caught up, and any other that opens comes first, for the node and for `salvage`. One
that an earlier release made is known by its position of 0. A generation that has files but no bookmark now also stays until another is
checked.

**Options.** Going by position 0 alone misses a stand-in that replays as far as an import and stops. Taking the furthest generation would
prefer a damaged one to its replacement. The first form of the test passed without the fix, because starting a node cleared the planted
fault.

**Cost.** While no peer can help, the table is tried again every few seconds.

**Test.** `LastCopyStoriesTest.aTableThatOnceFailedToOpenIsTriedAgain`.
