# A store added to one of three racks stayed almost empty

**Found by.** An independent tester (a model).

**How it showed.** The rack's two stores ended with 63 copies and 1.

**Cause.** Only a partition's most loaded holder was tried as the one to leave. That was on another rack, and could not move without losing it.

**Fix.** Each holder is tried, and the move that gains a rack, or else evens the load most, is made.

**Options and costs.** A round that looks for moves does up to three times the work. A round that finds none now stands until a node changes, also where racks are uneven.

**Test.** `PlacementEndsTest.aStoreAddedToOneOfThreeRacksTakesHalfOfThatRacksCopies`.
