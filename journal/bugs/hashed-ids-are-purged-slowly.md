# A set of hashed ids was purged at a fixed, slow rate

- **Found by** an independent tester (a model).
- **How it showed.** Each partition purged 2,560 hashed ids a second, however idle it was. A set of 1,701,701 took 703 s.
- **Cause.** `SetFolder` folded one step at each tick of 100 ms, and a step ends at 256 blocks. Each hashed id has a block to itself.
- **Fix.** A tick takes steps until it has folded a thousandth of the set, so any set is folded in 100 s. That follows from the log, so all copies agree. The set of 1,701,701 then took 110 s.
- **Options.** Larger steps would do the same, but a collector names its batches of dead rows by the steps, and a copy that replays across an upgrade must find the same names.
- **What the fix broke.** An independent tester (a model) stopped a store for 100 s while 3 million ids folded. It then got all those ticks in one answer, and ran out of heap at every start.
  The old pace had the same fault, for 5,000 ticks. A copy now stops within an answer once a fold has filled its memory, and goes on after a save (`FollowingTest.aCopyThatMissedAFold…`).
- **Cost.** A tick takes longer for sets of over 256,000 hashed ids, or 16 million consecutive ones, in one partition.
- **Test.** `FollowingTest.aLargeSetOfHashedIdsIsFoldedWithinTwoMinutes`.
