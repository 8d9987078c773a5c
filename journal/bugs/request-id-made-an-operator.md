# A request id gave an application an operator’s rights

- **Found by** an independent tester (a model), on real processes.
- **How it showed.** A commit whose `requestId` began with `relink/` got the disk's reserve for rescues, skipped the overload brake, and was not refused at a lock.
- **Cause.** `Validation` read those rights from the id.
- **Fix.** Only `Purpose.Relink` gives them, and only the operator's calls lead there. The one other prefix with a meaning, `own-ids/`, is a documented choice of any application, and gives no operator's right.
- **Test.** `SpaceStoriesTest.aFloodOfSmallSavesLeavesRoomForAnOperatorsRelink`, which had itself used the prefix in place of a relink.
