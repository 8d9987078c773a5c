# A pause did not keep what the commits of 0.2.0 had replaced

- **Found by** an independent tester (a model), on real processes.
- **How it showed.** Release 0.2.0 committed two detaches, and the cluster was upgraded and paused inside their window. The status said that undo worked for both. Both undos were refused, and the earlier bodies were erased.
- **Cause.** Past the window, the ledger knows a commit only by `DropHistory`, which 0.2.0 did not keep.
- **Fix.** At its first save after the upgrade, a member copies the window's commits from the change feed, as commits that may have dropped anything.
  Only correcting the status was rejected, since the versions would still be lost.
- **What it costs.** That save reads the feed once. A pause may keep what that window's plain edits replaced, until they are judged.
- **Test.** `AdoptedDropsTest` checks the copying. The upgrade itself was checked by hand with the tester's case, which needs the old program.
- **Open.** The feed does not tell created objects from rewritten ones. So once its window is over, the undo of such a commit that also created objects is still refused, though the status says that it works. `relink` gets its orphans back.
  `whatACommitCreatedIsNotListedAsRewritten` is expected to fail.
