# New copies hid the erasure lag of kept versions

- **Found by** an independent tester (a model), with a story.
- **How it showed.** In a pause, or behind a question, the erasure lag was 197 s. Each store was then replaced in turn. The lag read 30 s, though the same body was still on the disks.
- **Cause.** A copy dated a kept version by the ticks that it had seen itself, so one from a peer seemed to have fallen due when it arrived.
- **Fix.** A copy that gets a version whose window has ended dates it by how far the floor is past its TID, since TIDs count microseconds. It already did so for what 0.4.0 had kept.
- **Options.** The peer could send its own date. That is exact, but needs a new field in the transfer, and a second way until an upgrade is finalized. The commit's whole age would be too high by a window, and raise an alert for every new copy.
- **Left.** If the floor stands still when the copy is made, as under a hold or after an outage, the date is too late by the time for which it has stood.
- **Tests.** `PruningFloorStoriesTest.newCopiesGoOnCountingTheErasureLagUntilTheBodyIsErased`.
