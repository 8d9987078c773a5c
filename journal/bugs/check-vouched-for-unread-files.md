# `restore --check` vouched for files that it had not read

- **Found by** an independent tester (a model).
- **How it showed.** With a file of an older base removed or damaged, the check exited 0 and named that base's TIDs as covered.
- **Cause.** It read the files of the newest state, and then printed the catalog's own account of all the others.
- **Fix.** `FolderCheck` reads every file that the catalog counts as sound, and the coverage comes from what it read. A flaw gives exit 1, with the TIDs that are left. With `--at`, the command checks that state and names no other.
  A stretch that a running backup deletes during the check is left out, and is no flaw.
- **Options.** Looking only at each file's ends misses a flipped bit. Exit 0 with a shorter list would let a script accept an incomplete copy.
- **Cost.** A check reads the whole folder, which is up to nine bases, and then the newest state again.
- **Test.** `ContinuousBackupTest.aCheckCountsNoTidAsCoveredWhoseFilesAreUnsound`, which failed before.
