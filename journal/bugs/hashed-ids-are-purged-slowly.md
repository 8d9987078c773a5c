# A set of hashed ids is purged at a fixed, slow rate (open)

- **Found by** an independent tester (a model).
- **How it shows.** Each partition purges 2,560 hashed ids a second, however idle it is. A set with over 1.5 million of them in one partition misses the 10 minutes: 1,701,701 took 703 s.
- **Cause.** `SetFolder` folds one step at each tick of 100 ms, and a step ends at 256 blocks. Each hashed id has a block to itself.
- **Not yet tried.** A step that grows with the set's size or age, so that any set takes at most two minutes. Both follow from the log, so all copies would still agree.
- **Test.** `FollowingTest.aLargeSetOfHashedIdsIsFoldedWithinTwoMinutes`, expected to fail.
