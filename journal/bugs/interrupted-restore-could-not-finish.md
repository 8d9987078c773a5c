# An interrupted restore could not be finished if the backup had gone on

**Found by** an independent tester (a model).

**How it showed.** The same command was refused with "another import has begun here", and nothing said which TID had been loading.

**Cause.** The load was named by a hash of the newest state, which had moved.

**Fix.** The name is the TID under a mask that stands for the database. The next run reads it back from the ledger, and loads the state at that TID, which
has all that the first run loaded. That state can have more, which was [another bug](resumed-restore-loaded-another-state.md) and changed the name again.

**Other options.** A note in a temporary file would not outlive the machine, and the backup's folder may be read-only.

**Cost.** A restore that an earlier release left unfinished must begin again in a new cluster.

**Test.** `SubtreeRestoreTest.anInterruptedRestoreIsFinishedAtItsOwnTidAndAnotherDatabasesSubtreeIsRefused`.
