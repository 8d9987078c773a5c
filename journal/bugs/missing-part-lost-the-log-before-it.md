# One missing part of a backup's log lost the sound parts before it

**Found by** an independent tester (a model).

**How it showed.** With the last of twelve parts missing, as in a replicated bucket, `restore --at` refused the first eleven commits. `restore --check` said that no TID was covered.

**Cause.** A restore reads a file of the log from its newest part, whatever the TID. The check marked a whole stretch for one flaw.

**Fix.** `StretchFiles.withSoundLog` gives the stretch as if it ended with the last whole step before the flaw. A step has every commit and sweep through its TID. The check reports that much, and a restore of such a TID falls back to it. Without `--at` the restore still fails, since it must not give up commits silently.

**Option that lost.** Passing over later parts by their summaries needs the missing part's own summary, and summaries do not date sweeps.

**Cost.** After a flaw, the stretch is read up to twice more. A running backup that finds the flaw still gives the whole stretch up, and takes a new base.

**Test.** `BackupReplayTest.aMissingPartCostsARestoreOnlyTheTidsFromThereOn`.
