# After a forced recovery, stores without room for two generations never served again

**How we knew.** An independent tester (a model) forced a recovery that left two stores ahead, each 79% full. Both began their new copies again without end.

**Cause.** A full store deletes its old generation only if two other copies are sound. There was one, and each store waited for the other.

**Fix.** On a full disk, one sound and checked copy is enough to delete a generation whose history the recovery gave up. The recovery has [read that copy back](recovery-trusted-a-damaged-store.md), and it first gets any body that it lacks.

**Not chosen.** Letting only one store delete at a time would keep the old data for longer, but a store that can never fit would then hold up the other.

**Test.** `ReadBackStoriesTest.storesThatAreAheadGiveWayToOneWholeCopyIfTheyLackRoomForBoth`, which failed before.
