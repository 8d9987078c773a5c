# The reclaimed ids of an import stopped the stores

**Found by.** An independent tester (a model), on real processes.

**How it showed.** An export of two objects and 4.2 billion reclaimed ids imported with exit code 0. All stores then ran out of heap, and
again at the next start.

**Cause.** Each million ids is logged as a sweep. A store made a plan for each, which kept the set on the heap until it had looked up
headers that cannot exist, and queued the ids for the purge too.

**Fix.** During an import a store only sets the bits. The importer never sends an id both as an object and as reclaimed.

**Test.** `TransferStoriesTest.theReclaimedIdsOfAnImportGiveTheStoresNothingToLookUp`.
