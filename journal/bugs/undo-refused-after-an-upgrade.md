# A pause did not keep what the commits of 0.2.0 had replaced

- **Found by** an independent tester (a model), on real processes.
- **How it showed.** Release 0.2.0 committed two detaches, and the cluster was upgraded and paused inside their window. The status said that undo worked for both. Both undos were refused, and the earlier bodies were erased.
- **Cause.** Past the window, the ledger knows a commit only by `DropHistory`, which 0.2.0 did not keep.
- **Fix.** At its first save after the upgrade, a member copies the window's commits from the change feed, as commits that may have dropped anything.
  Only correcting the status was rejected, since the versions would still be lost.
- **What it costs.** That save reads the feed once. A pause may keep what that window's plain edits replaced, until they are judged.
- **Test.** `AdoptedDropsTest` checks the copying. The upgrade itself was checked by hand with the tester's case, which needs the old program.

## A commit that also created objects

The feed does not tell created objects from rewritten ones. Past the window, an object with no earlier version was taken for one whose version had been let go, and the undo was refused.

- **Fix.** The ledger says when it is certain that none of the commit's versions was ever let go. The gateway then takes each object that has none for created. A member also answers no store about kept versions until it has copied the feed.
  Trusting any commit that is kept was rejected: a lower limit can ask about one whose versions are being pruned, and half of it would be undone.
- **Tests.** `AdoptedCommitStoriesTest`, of which the two undos failed before. The third story checks that a version which was let go still refuses.
- **Later.** Outside a pause, it needed the question to be that of the first index and the first limit. [The pruning floor](../pruning-floor.md) stops before a question, so that is certain now.
  `AdoptedCommitStoriesTest.andAlsoAfterARebuild` was expected to fail, and passes.
