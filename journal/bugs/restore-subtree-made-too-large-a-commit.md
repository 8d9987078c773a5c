# `restore-subtree` made a commit that was too large

**Found by** an independent tester (a model).

**How it showed.** On nodes with 256 MiB, a folder of 12,000 pages of 400 bytes failed with `TOO_LARGE`.

**Cause.** `Graft` filled a commit to 4 MiB, counting 64 bytes a write where the cluster counts 200.

**Fix.** It asks `CommitMemory` whether the commit fits every node, which means 1 MiB. A larger object goes alone.

**Other options.** Halving the commit on `TOO_LARGE` is more code, for a command whose time goes to reading the backup.

**Cost.** About five times as many commits.

**Test.** `SubtreeRestoreTest.aSubtreeOfSmallPagesComesBackOnNodesWithLittleMemory`.
