# A store's plans for large sets had no bound on memory

- **Found by** reading the code. No store was seen to run out of heap this way.
- **Cause.** A plan holds the address of every body in a large set, which is four to eight bytes each if they are scattered. Fifty million would take most of a small heap, again at every start.
- **Fix.** A node's plans share a third of its heap. One that is still growing is given up when they pass that, and the purge frees its set, as it does after a restart.
- **Not chosen.** Charging eight bytes for each member beforehand. Most large sets lie in long runs, and would lose their plans for nothing.
- **Cost.** Such a set's space comes back later. The count leaves out the plan's bitmaps of ids.
- **Test.** `PlanTest.aSetWhosePlanDoesNotFitInMemoryIsFreedWithoutOne` failed before.
