# A restart made a damaged table pass for sound

**Found by.** An independent tester (a model), by reading.

**How it showed.** A copy that met a damaged row while no peer could replace it forgot that at its next start. It then counted as a good
copy for deleting others, until a read met the row again.

**Cause.** `Keeper.damaged` was only in memory.

**Fix.** A store leaves a file `damaged` in that generation, and reads it when it opens.

**Options.** A row would have to go into the table that is damaged.

**Test.** `CopyingTest.aRestartDoesNotMakeADamagedCopyPassForSound`.
