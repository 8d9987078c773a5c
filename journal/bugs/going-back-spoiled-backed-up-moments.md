# Going back to 0.3.0's backup made covered moments unrestorable

**Found by** an independent tester (a model). Before an upgrade was finalized, a folder was reclaimed under the new backup, and its picture under the old one. A restore of a moment before both had the folder without the picture, and was refused.

**Cause.** At cluster version 4 the ledger does not date its sweeps. This release then notes the latest possible TID, and 0.3.0 the earliest. So the later sweep had the earlier date.

**Fix.** The reader goes by the order of the log: once a sweep counts, all before it do. Writing the early date again was not chosen, since an earlier moment would then lack orphans that it had.

**Not mended.** 0.3.0's own `restore` still refuses such a moment.

**Test.** `BackedUpStateTest.aSweepCountsOnceALaterOneDoesWhateverTheirDates` failed before.

## The rerun of an interrupted restore

An independent tester (a model) read that `withReclaimed` lacked this rule. It finds the state that an interrupted restore was loading by its count of reclaimed objects.
In a log that both programs wrote, it chose a state with three for a count of two. It now dates each sweep no later than any newer one.

`aRerunFindsTheStateThatItsCountCameFromWhateverTheSweepsDates` failed before. The case was not run on real processes.
