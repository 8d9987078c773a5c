# A legal wide commit was never made, and blocked every store

**Found by** an independent tester (a model).

**How it showed.** A commit of four folders with a million scattered references each timed out at every attempt. A third of the other reads failed meanwhile.

**Cause.** The gateway asked about all of a partition's referents in one call, which the store answered in one step of its loop. The
call timed out, and went to the next copy.

**Fix.** The gateway asks in pieces: 65,536 ids for all partitions together, and at least 256 for each. Letting the store give way
inside one call would have kept the timeout.

**Cost.** More round trips for a large commit.

**Test.** `CommitPathStoriesTest.noStoreIsAskedAboutAllOfAWideCommitsReferentsAtOnce`.
