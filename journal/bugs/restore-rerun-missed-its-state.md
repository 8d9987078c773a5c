# An interrupted restore was refused once the backup had gone on

- **Found by** an independent tester (a model).
- **How it showed.** An orphan had been reclaimed after the last commit. The restore was killed, the backup got one more commit, and the same command said that another import had begun.
- **Cause.** [A load's name](resumed-restore-loaded-another-state.md) counts the reclaimed ids. The second run tried only two counts: that of the newest state, and that at the TID itself.
- **Fix.** A state has a second TID, through which sweeps count. The run goes through the sweeps after the first TID, from each base that leads there, until the count gives the open load's name.
- **Not chosen.** Always restoring as of the last commit would bring erased objects back.
- **Cost.** Such a run reads the log once more, for each base that it tries.
- **What is left.** In a log that 0.3.0 wrote, sweeps with no commit between them have one date, and cannot be told apart.
- **Test.** `ContinuousBackupTest.anInterruptedRestoreIsFinishedWithoutWhatWentAfterItsTidAlthoughTheBackupHasGoneOn`, which failed before.
