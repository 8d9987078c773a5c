# An undo cut off a subtree that a later commit had left in the parent’s care

- **Found by** an independent tester (a model), on real processes.
- **How it showed.** One commit replaced F in a folder by the existing subtree X. A second dropped X from its old parent. The undo of the first exited 0, and X's 300 objects were reclaimed a window later.
- **Cause.** The undo checked only the versions of what the commit had rewritten, and not what hung from the references that it removed.
- **Fix.** `CutOffCheck` refuses such an undo, and the ledger takes the commit only while the check's findings hold. [The design](../undo-and-later-work.md) has the options and the cost.
- **Test.** `LaterWorkStoriesTest`, and `TrashPageTest.thePlanNamesWhatAnUndoWouldCutOff`. The simulator had accepted any undo that restored the right versions. With the rules in `LaterWork` and `RescueRefusals`, 10 of 89 seeds failed on the old code, seven of them for an undo that cut objects off.
