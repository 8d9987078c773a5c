# `explain` dated what 0.1.0 had reclaimed to the moment of the upgrade

- **Found by** an independent tester (a model).
- **How it showed.** An object that had gone a minute before the upgrade "was reclaimed about 4 s ago".
- **Cause.** 0.1.0 kept no samples of the log's clock, and an older TID got the age of the first sample, which is only a lower bound.
- **Fix.** An age says whether it is known. If not, `explain` says "before the upgrade".
- **Test.** `FormatsTest.theNodesCarryOnWhereTheyStopped`.
