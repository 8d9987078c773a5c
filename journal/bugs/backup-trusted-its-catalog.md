# A backup that had lost a file went on reporting its TIDs

**Found by** an independent tester (a model).

**How it showed.** With a file of the base deleted, `backup` exited 0 and the status had no lag, although nothing could be restored.

**Cause.** Coverage and expiry went by the catalog alone.

**Fix.** Labels and lengths are checked at the start and every 10 s, and a base is read back before older ones go. A stretch that fails is marked in
the catalog. It covers nothing, lets nothing expire, and brings on a new base. A restore still tries it, since the file may have been put back.

**Cost.** A few small reads of each file every 10 s.

**Test.** `BackupProofsTest.aMissingFileIsNamedAndANewBaseIsTaken`; in `BackupFolderTest`, the cut file and the base that does not read back.
