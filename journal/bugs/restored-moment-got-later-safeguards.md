# `restore --at` installed the window and sweep limit of a later time

- **Found by** an independent tester (a model).
- **How it showed.** A moment with a window of three days and a limit of 10 came back with 2 s and 400 million. A hundred objects then went unasked.
- **Cause.** The catalog had only the newest settings.
- **Fix.** It also keeps those that were replaced, with the last TID at which they surely held and the first at which they surely did not. Between the two, a restore takes the longer window and the stricter limit.
- **Options.** The safest settings of the whole backup need no TIDs, but would undo every deliberate change for a week. Exact TIDs would need a history of orders in the ledger.
- **Cost.** Such a catalog has format 4. It is written only from cluster version 5 on, so that an upgrade can still be taken back.
- **What is left.** Changes from before that version are not recorded, nor are settings that came and went while the backup was away.
- **Test.** `ContinuousBackupTest.aMomentGetsTheWindowAndTheSweepLimitThatItHad`, which failed before.
