# A standby stopped at a bad file that it had long applied

**Found by** an independent tester (a model), in the fix for [a moved backup](standby-skipped-commits-in-a-moved-backup.md).

**How it showed.** A part of an earlier file of the log was lost, and the backup took a new base. At the follower's next start the standby stopped for good.

**Cause.** A follower that starts looks through the earlier files for sweeps that it lacks, since it may be in a copy of the backup. A file that it could not read stopped it.

**Fix.** It then counts instead. The catalog says how many objects the primary had reclaimed at the end of the stretch. If the standby's own reclaimed ids and those of the later files come to that number, the bad file has none that it lacks. Otherwise it still stops.

**Options that lost.** Passing over the bad file may skip a sweep in a copy. The file's key in the standby's place would show that the backup was not moved, but only from cluster version 7 on.

**Cost.** Only after such a flaw, a start reads all the standby's reclaimed ids. The file in which the standby stands is still read from its first part, as in 0.5.0, so a bad part there stops it even if it was applied. That is open, and `itNeedsNoPartOfItsOwnFileThatItHasApplied` is expected to fail.

**Tests.** `BackupReplayTest.itNeedsNoEarlierFileThatItHasApplied`. `inACopyItDoesNotPassABadFileWithASweepThatItLacks` guards the other side, and passed before too.
