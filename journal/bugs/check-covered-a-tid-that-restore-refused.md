# `restore --check` covered a TID that `restore --at` refused

**Found by** an independent tester (a model), in the fix for [a missing part](missing-part-lost-the-log-before-it.md).

**How it showed.** The lost last part of the log held only a sweep that followed the last commit. The check called that commit covered, and its restore said that the part was missing.

**Cause.** A restore fell back to the sound start of the log only for a TID before the last commit. But a step with only sweeps leaves the last commit the same.

**Fix.** It falls back for the last commit too. The step that ends with a commit has every sweep before it, so nothing is left out. Without `--at` the restore still fails. There is no cost.

**Test.** `BackupReplayTest.aMissingPartWithOnlyASweepCostsARestoreNoCommit`.
